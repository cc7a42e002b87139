//! What to write in place of another system's function.

use crate::error::invalid;
use datafusion::error::Result;
use std::{collections::HashMap, sync::LazyLock};

/// Names in lower case, and what means the same here.
const EQUIVALENTS: &[(&str, &str)] = &[
    ("uniq uniqcombined uniqcombined64 uniqhll12 uniqtheta distinctcounthll ndv hll", "APPROX_COUNT_DISTINCT(x)"),
    ("uniqexact countdistinct distinctcount count_distinct", "COUNT(DISTINCT x)"),
    ("countif count_if", "COUNT(*) FILTER (WHERE condition)"),
    ("sumif", "SUM(x) FILTER (WHERE condition)"),
    ("avgif", "AVG(x) FILTER (WHERE condition)"),
    ("minif", "MIN(x) FILTER (WHERE condition)"),
    ("maxif", "MAX(x) FILTER (WHERE condition)"),
    ("uniqif", "APPROX_COUNT_DISTINCT(x) FILTER (WHERE condition)"),
    ("uniqexactif", "COUNT(DISTINCT x) FILTER (WHERE condition)"),
    ("argmax", "ARG_MAX(x, y)"),
    ("argmin", "ARG_MIN(x, y)"),
    ("max_by last lastwithtime", "LATEST_BY(x, y)"),
    ("min_by first firstwithtime", "EARLIEST_BY(x, y)"),
    ("arbitrary anylast", "ANY_VALUE(x)"),
    ("quantile quantiles quantiletdigest approx_percentile percentile_approx percentileest", "APPROX_QUANTILE(x, 0.9)"),
    ("quantileexact quantile_disc", "PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY x)"),
    ("percentile", "PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY x)"),
    ("windowfunnel window_funnel funnelmaxstep", "FUNNEL(INTERVAL '1' HOUR, __time, condition, ...)"),
    ("topk approx_top_k approx_most_frequent", "GROUP BY x ORDER BY COUNT(*) DESC LIMIT 10"),
    ("grouparray collect_list", "ARRAY_AGG(x)"),
    ("groupuniqarray collect_set", "ARRAY_AGG(DISTINCT x)"),
    ("group_concat", "STRING_AGG(x, ',')"),
    ("stddevpop", "STDDEV_POP(x)"),
    ("stddevsamp", "STDDEV_SAMP(x)"),
    ("regr_slope", "COVAR_POP(y, x) / VAR_POP(x) FILTER (WHERE y IS NOT NULL)"),
    ("if iff iif multiif", "CASE WHEN condition THEN x ELSE y END"),
    ("intdiv", "DIV(x, y)"),
    ("today curdate", "CURRENT_DATE"),
    ("yesterday", "CURRENT_DATE - 1"),
    ("getdate sysdate clock_timestamp", "NOW()"),
    ("todate", "CAST(t AS DATE)"),
    ("todatetime todatetime64", "CAST(t AS TIMESTAMP)"),
    ("tostring", "CAST(x AS VARCHAR)"),
    ("toint32 toint64 touint32 touint64", "CAST(x AS BIGINT)"),
    ("tofloat32 tofloat64 to_number", "CAST(x AS DOUBLE)"),
    ("tostartofminute", "DATE_TRUNC('minute', t)"),
    ("tostartofhour", "DATE_TRUNC('hour', t)"),
    ("tostartofday", "DATE_TRUNC('day', t)"),
    ("tomonday", "DATE_TRUNC('week', t)"),
    ("tostartofweek", "DATE_TRUNC('week', t + INTERVAL '1' DAY) - INTERVAL '1' DAY"),
    ("tostartofmonth", "DATE_TRUNC('month', t)"),
    ("tostartofinterval tostartoffiveminutes", "DATE_BIN(INTERVAL '5' MINUTE, t)"),
    ("year toyear", "EXTRACT(YEAR FROM t)"),
    ("month tomonth", "EXTRACT(MONTH FROM t)"),
    ("day dayofmonth todayofmonth", "EXTRACT(DAY FROM t)"),
    ("todayofweek day_of_week", "EXTRACT(ISODOW FROM t)"),
    ("hour tohour", "EXTRACT(HOUR FROM t)"),
    ("minute tominute", "EXTRACT(MINUTE FROM t)"),
    ("tounixtimestamp unix_timestamp to_unixtime epoch", "EXTRACT(EPOCH FROM t)"),
    ("from_unixtime fromunixtimestamp", "TO_TIMESTAMP(seconds)"),
    ("datediff date_diff", "TIMESTAMPDIFF(DAY, DATE_TRUNC('day', start), DATE_TRUNC('day', end))"),
    ("age", "end - start, or TIMESTAMPDIFF(MONTH, start, end) for whole months"),
    ("dateadd date_add adddays", "t + n * INTERVAL '1' DAY"),
    ("date_sub subtractdays", "t - n * INTERVAL '1' DAY"),
    ("make_interval", "n * INTERVAL '1' DAY"),
    ("strftime date_format formatdatetime format_date format_timestamp", "TO_CHAR(t, 'YYYY-MM-DD HH24:MI')"),
    ("totimezone convert_timezone convert_tz", "t AT TIME ZONE 'Europe/Berlin'"),
    ("time_bucket_gapfill date_expand", "GENERATE_SERIES(start, end, INTERVAL '1' HOUR), with a LEFT JOIN"),
    ("domain", "URL_EXTRACT_HOST(url)"),
    ("path", "URL_EXTRACT_PATH(url)"),
    ("extracturlparameter", "URL_EXTRACT_PARAMETER(url, 'name')"),
    ("sha2", "SHA256(text)"),
    ("regexp_match regexp_matches regexp_substr", "REGEXP_EXTRACT(text, pattern [, group])"),
    ("format printf", "STRING_FORMAT(pattern, x, ...)"),
    (
        "json_extract_path_text jsonb_extract_path_text jsonextractstring json_extract_scalar json_extract_string",
        "JSON_VALUE(x, '$.name')",
    ),
];

/// The message for a call of `name`, if that is another system's function.
pub fn advice(name: &str) -> Option<String> {
    static BY_NAME: LazyLock<HashMap<&str, &str>> = LazyLock::new(|| {
        EQUIVALENTS.iter().flat_map(|&(names, ours)| names.split(' ').map(move |it| (it, ours))).collect()
    });
    let ours = BY_NAME.get(name.to_ascii_lowercase().as_str())?;
    Some(format!("there is no function {name}; write {ours}"))
}

pub fn refuse(name: &str) -> Result<()> {
    advice(name).map_or(Ok(()), |message| Err(invalid(message)))
}
