//! Random queries must give the same rows pushed down as not, from a cached plan as from a fresh one, and
//! with their groups read in shares as at once.
//!
//! Each query's form is asked several times with other literals, so that later ones run on the plan of the first.
//! `SEEDS=0..100000 cargo test --release --workspace --test sql generated` runs more, and a failure names its seed.

use crate::fixture::{Fixture, Shares, lines};
use baton_sql::{Options, parse_zone};
use baton_types::{
    QueryError,
    time::{self, DAY, HOUR, MINUTE},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

/// What each `{symbol}` can become. The first choice of each ends the recursion.
const GRAMMAR: &[(&str, &str)] = &[
    (
        "query",
        "SELECT {aggregate} AS x, {aggregate} AS y FROM events WHERE {where}
        SELECT {key} AS k, {aggregate} AS x, {aggregate} AS y FROM events WHERE {where} GROUP BY 1
        SELECT {aggregate} AS x, {key} AS k, {key} AS l FROM events WHERE {where} GROUP BY l, 2
        SELECT {key} AS k, {exact} AS x FROM events WHERE {where} GROUP BY 1 ORDER BY x {order}, k {order} {limit}
        SELECT {key} AS k, {exact} AS x FROM events WHERE {where} GROUP BY 1 HAVING {exact} > {n} ORDER BY 1 {limit}
        SELECT {key} AS k, {key} AS l, {aggregate} AS x FROM events WHERE {where} GROUP BY 1, 2 HAVING {having}
        SELECT __time, {key} FROM events GROUP BY 1, 2 HAVING {having} ORDER BY {exact} % 3 {order}, 1, 2 {limit}
        SELECT x, COUNT(*) FROM (SELECT __time, {exact} AS x FROM events WHERE {where} GROUP BY 1) GROUP BY 1
        SELECT {key} AS k, {value} AS v FROM events WHERE {where} ORDER BY 2 {order}, 1 {order} {limit}
        SELECT domain, {key} FROM events WHERE {where} ORDER BY __time {order}, 1, 2 {limit}
        SELECT {value} AS v FROM events WHERE {where}
        SELECT DISTINCT {key} AS k FROM events WHERE {where} ORDER BY 1 {order} {limit}
        SELECT domain, {floor}, {aggregate} FROM events WHERE {where} GROUP BY ROLLUP (1, 2)
        SELECT won, GROUPING(won), {aggregate} FROM events WHERE {where} GROUP BY GROUPING SETS ((won), ())
        SELECT MAX(x), COUNT(*) FROM (SELECT {key} AS k, {exact} AS x FROM events WHERE {where} GROUP BY 1) WHERE x > {n}
        SELECT k, SUM(v) FROM (SELECT {time} AS k, {long} AS v FROM events WHERE {test}) WHERE k {op} {t} GROUP BY k
        SELECT COUNT(*), MIN(k) FROM (SELECT {key} AS k FROM events ORDER BY 1 {order} {limit}) WHERE k IS NOT NULL
        SELECT k FROM (SELECT {key} AS k FROM events WHERE {where} ORDER BY 1 LIMIT 9 OFFSET 2) ORDER BY 1 {order} {limit}
        SELECT {floor} AS t, SUM({exact}) OVER (ORDER BY MIN(__time)) FROM events WHERE {where} GROUP BY 1
        SELECT {aggregate} FROM events WHERE {where} AND domain IN (SELECT {string} FROM events WHERE {where})
        SELECT {aggregate} FROM events WHERE {where} AND cost > (SELECT MIN({long}) FROM events WHERE {where})
        SELECT {string}, 1 FROM events WHERE {where} UNION SELECT Country, {exact} FROM events WHERE {where} GROUP BY 1
        SELECT a.k, x, y FROM (SELECT {string} k, {exact} x FROM events WHERE {where} GROUP BY 1) a LEFT JOIN \
            (SELECT {string} k, {exact} y FROM events WHERE {where} GROUP BY 1) b ON a.k = b.k",
    ),
    (
        "joined",
        "SELECT {aggregate} AS x, {mixed} AS y FROM {joins} WHERE {where}
        SELECT {either} AS k, {aggregate} AS x, {mixed} AS y FROM {joins} WHERE {where} GROUP BY 1
        SELECT {either} AS k, {either} AS l, {mixed} AS x, {exact} AS y FROM {joins} WHERE {across} GROUP BY 1, 2
        SELECT dk, won, {aggregate}, {mixed} FROM {joins} GROUP BY ROLLUP (1, 2)
        SELECT k, COUNT(*), SUM(v), COUNT(dn) FROM (SELECT {string} AS k, {long} AS v FROM events WHERE {where}) e \
            {join} {dimension} ON k = dk GROUP BY 1
        SELECT domain, cost, dv FROM {joins} WHERE {where} ORDER BY 1, 2, 3 LIMIT 50
        SELECT {key} AS k, {aggregate} AS x FROM events WHERE {where} AND {among} GROUP BY 1
        SELECT {either} AS k, {mixed} AS x FROM {joins} WHERE {among} GROUP BY 1
        SELECT COUNT(*) FILTER (WHERE {among}), {exact} FROM events WHERE {where}
        SELECT dv, SUM(x) FROM (SELECT domain, {exact} AS x FROM events WHERE {where} GROUP BY 1 \
            UNION ALL SELECT Country, cost FROM events WHERE {when}) e {join} {dimension} ON domain = dk GROUP BY 1
        SELECT dk, SUM(r) FROM (SELECT domain, RANK() OVER (PARTITION BY {key} ORDER BY cost) AS r FROM events WHERE {where}) e \
            {join} {dimension} ON domain = dk GROUP BY 1",
    ),
    (
        "joins",
        "events {join} {dimension} ON {on}\nevents {join} {dimension} ON {on}\n{dimension} {join} (SELECT * FROM events) e ON {on}
        {dimension} {join} (SELECT * FROM events WHERE {when}) e ON {on}
        events {join} {dimension} ON {on} {join} {second} ON dn = sn\nevents {join} {dimension} ON {on} {join} {second} ON cost = sn
        events {join} ({dimension} {join} {second} ON dn = sn) ON {on}",
    ),
    ("join", "JOIN\nJOIN\nLEFT JOIN\nLEFT JOIN\nRIGHT JOIN\nFULL JOIN"),
    (
        "dimension",
        "(SELECT domain AS dk, cost AS dn, price AS dr, Country AS dv FROM events WHERE {test} AND big = 5) d
        (SELECT {string} AS dk, {long} AS dn, price AS dr, {value} AS dv FROM events WHERE {where} AND big = 0) d
        (SELECT domain AS dk, COUNT(*) % 5 AS dn, MAX(price) AS dr, MIN(won) AS dv FROM events WHERE {where} GROUP BY 1 \
            ORDER BY 2, 1 {limit}) d",
    ),
    ("second", "(SELECT DISTINCT cost AS sn, won AS sv FROM events WHERE {test}) s"),
    (
        "on",
        "domain = dk\ndomain = dk\ncost = dn\n{string} = dk\ndomain = dk AND {long} = dn\ndomain = dk AND {across}
        domain = dk AND {test}\ndomain IS NOT DISTINCT FROM dk\nprice = dr\ncost = dr\ncost = dn + 1\ncost > dn + 7",
    ),
    ("across", "TRUE\ncost {op} dn\ndk IS {not} NULL\n({test} OR dn {op} {n})\ndn {op} {n}\nCOALESCE(dn, {long}) {op} {n}"),
    ("either", "dv\ndk\n{key}\nCOALESCE(dk, {string})\n({across})\nCASE WHEN {test} THEN dn END"),
    (
        "mixed",
        "COUNT(*)\nCOUNT(dk)\nSUM(dn)\nAVG(dn)\nMIN(dv)\nCOUNT(DISTINCT {either})\nSUM({long} * dn)\nSUM(dr * price)
        SUM(cost * dr * 2)\nSUM(price * (1 / dr))\nSUM(CASE WHEN {across} THEN {long} ELSE 0 END)\nSUM({long} + dn)
        SUM(CASE WHEN dn > {n} THEN cost * dn WHEN {test} THEN dn END)\nSUM({long}) FILTER (WHERE {across})
        SUM(cost * dn) FILTER (WHERE {test})\nAVG({long}) FILTER (WHERE {across})\nMAX({long} - dn)\nCOUNT(__time)
        {statistic} FILTER (WHERE {across})\n{picked} FILTER (WHERE {across})\nCORR(cost, dn)\nMEDIAN(dn)\nMEDIAN(cost * dr)\nLATEST_BY(dv, __time)\nEARLIEST_BY(cost, dn)",
    ),
    (
        "among",
        "domain {not} IN (SELECT {string} FROM events WHERE {where})\n{long} {not} IN (SELECT dn FROM {dimension})
        {not} EXISTS (SELECT 1 FROM {second} WHERE sn = cost)\n{not} EXISTS (SELECT 1 FROM {second} WHERE sv = won AND sn > cost)
        ({test} OR Country {not} IN (SELECT dk FROM {dimension}))",
    ),
    (
        "having",
        "COUNT(*) > 1\n{exact} {op} {n}\n{exact} {op} {exact}\nMAX({value}) IS {not} NULL\nNOT ({having})
        ({having} OR {having})\n({having} AND {having})\n({having}) IS NOT TRUE\nMIN({string}) {op} {s}",
    ),
    ("order", "ASC\nDESC\nASC NULLS LAST\nDESC NULLS FIRST"),
    ("limit", "LIMIT 3\n \nLIMIT 1\nLIMIT 0\nLIMIT 4 OFFSET 2\nOFFSET 3\nLIMIT 1000"),
    ("where", "TRUE\n{test}\n{when}\n{when} AND {test}\n{test} AND {test}\n__time >= {t} AND __time < {t} AND domain = {s}"),
    (
        "test",
        "won\n{when}\nNOT ({test})\n({test} OR {test})\n({test} AND {test})\n({test}) IS NOT TRUE\n({test}) IS FALSE
        {string} {op} {s}\n{long} {op} {n}\n{n} {op} {long}\n{double} {op} {d}\n{long} {op} {d}\n{double} {op} {n}
        {long} {op} {long}\n{double} {op} {double}\n{string} {op} {string}\nbig {op} {n}\nbig {op} 9223372036854775807
        {string} {not} IN ({s}, {s})\n{long} {not} IN ({n}, {n}, {n}, {n})\nprice {not} IN ({d}, {d}, {d}, {d})
        {long} {not} IN ({n}, NULL)\n{long} {not} BETWEEN {n} AND {n}\n{value} IS {not} NULL\ncost {op} '{n}'
        {string} IS {not} DISTINCT FROM {s}\n{long} IS {not} DISTINCT FROM {long}\nwon {op} FALSE\n{n} {op} {n}
        {string} {not} LIKE {like}\n{string} {not} ILIKE {like}\nREGEXP_LIKE(domain, '^[ab]')
        CONTAINS_STRING({string}, {s})\ndomain = {s} AND domain = {s}\nICONTAINS_STRING({string}, {s})
        STARTS_WITH({string}, {s})\nENDS_WITH({string}, {string})\nREGEXP_LIKE({string}, {regex})\nISNAN({double})
        CAST({long} AS BOOLEAN)\nTRY_CAST({string} AS BOOLEAN)\nCASE WHEN cost >= 0 THEN SQRT(cost) END > {d}",
    ),
    (
        "when",
        "__time {op} {t}\n{time} {op} {t}\n{t} {op} {time}\n{time} {not} BETWEEN {t} AND {t}\n{time} {not} IN ({t}, {t})
        ({when} OR {when})\nNOT ({when})\n(__time >= {t} AND __time < {t} AND {test} OR __time > {t})
        TIME_IN_INTERVAL({time}, '2026-11-01T0{digit}/PT{digit}H')\nTIMESTAMP_TO_MILLIS(__time) {op} {ms}
        EXTRACT(HOUR FROM __time) {op} {n}\nEXTRACT(EPOCH FROM {time}) {op} {seconds}\n{bucket} {op} {seconds}
        EXTRACT(EPOCH FROM {time}) * 1000 {op} {seconds} * 1000 + {n}",
    ),
    (
        "t",
        "TIMESTAMP {text}\nTIMESTAMP {text}\nTIME_PARSE({text})\nCAST({text} AS TIMESTAMP)\nMILLIS_TO_TIMESTAMP({ms})
        CAST(TIME_PARSE({text}) AS DATE)\nDATE '2026-11-0{digit}'\nNOW() - INTERVAL '{digit}' HOUR\nCURRENT_DATE
        TIME_FLOOR(CURRENT_TIMESTAMP, 'PT1H')\nTIMESTAMPADD(HOUR, -{digit}, NOW())",
    ),
    ("op", "=\n<>\n<\n<=\n>\n>="),
    ("not", " \nNOT"),
    ("like", "'a%'\n'%'\n'_.com'\n'%\\_\\%%'\n''\n'%E'\n'ü%'\n'a.com'"),
    ("regex", "'[a-c]'\n'(?i)(d)(E)?'\n'^$'\n''\n'\\w\\w'\n'(.)\\.(.*)$'\n'本|ü'"),
    ("key", "domain\nCountry\n{value}\n{value}\n{floor}\n({test})\nbig\n{bucket}"),
    (
        "bucket",
        "FLOOR(EXTRACT(EPOCH FROM __time) / 3600) * 3600\nTIMESTAMP_TO_MILLIS(__time) / 1000 / 900 * 900
        FLOOR(EXTRACT(EPOCH FROM __time) / 86400.0) * 86400\nEXTRACT(EPOCH FROM {floor})
        (EXTRACT(EPOCH FROM __time) - EXTRACT(EPOCH FROM __time) % 7200)\nEXTRACT(EPOCH FROM {floor}) / 7 * 7
        EXTRACT(EPOCH FROM __time) * 1000 / 3600000 * 3600\n1000 * EXTRACT(EPOCH FROM __time) / 90500",
    ),
    ("value", "won\n{string}\n{long}\n{double}\n{time}"),
    (
        "string",
        "domain\nCountry\ndomain\nUPPER({string})\nCOALESCE({string}, {s})\nCASE WHEN {test} THEN {string} ELSE {s} END
        NULLIF({string}, {s})\nSUBSTRING({string}, 1, 1)\n{string} || Country\nTIME_FORMAT(__time, 'EEE HH')
        {string_call}\n{string_call}\n{string_call}\n{string_call}",
    ),
    (
        "string_call",
        "LOWER(domain)\nLOWER({string})\nINITCAP({string})\nREVERSE({string})\nTRIM({string})\nBTRIM({string}, {s})
        LTRIM({string}, {string})\nRTRIM({string}, 'mgE')\nLEFT({string}, {long})\nRIGHT({string}, {n})
        SUBSTRING({string}, {long})\nSPLIT_PART({string}, '.', {digit})\nTRANSLATE({string}, {string}, '本x')
        LPAD({string}, {n}, {s})\nRPAD({string}, cost)\nREPEAT({string}, cost)\nREPLACE({string}, {s}, {string})
        CONCAT({string}, {value})\nREGEXP_EXTRACT({string}, {regex}, {n} % 3)\nREGEXP_REPLACE({string}, {regex}, '<$1>')
        CAST({value} AS VARCHAR)\nGREATEST({string}, {string})\nLEAST({string}, {s})\nTIME_FORMAT({time})
        HUMAN_READABLE_BINARY_BYTE_FORMAT(big)\nHUMAN_READABLE_DECIMAL_BYTE_FORMAT({long} * 999, 1)
        HUMAN_READABLE_DECIMAL_FORMAT({double})\nCOALESCE({string}, {string}, {s})",
    ),
    (
        "long_call",
        "STRPOS(domain, '.')\nSTRPOS({string}, {string})\nPARSE_LONG(LEFT({string}, 2), 16)\nTRY_CAST({string} AS BIGINT)
        CAST(price AS BIGINT)\nCAST(won AS BIGINT)\nGREATEST({long}, {long})\nLEAST({long}, {n})\nROUND({long} * 7, -1)
        (BITWISE_AND({long}, big) % 100)\nBITWISE_OR({long}, {n})\nBITWISE_XOR({long}, {long})\nBITWISE_COMPLEMENT({long})
        BITWISE_SHIFT_LEFT({long}, {n})\nBITWISE_SHIFT_RIGHT({long}, cost)\n(BITWISE_CONVERT_DOUBLE_TO_LONG_BITS({double}) % 97)
        TIMESTAMPDIFF(HOUR, {time}, {time})\nEXTRACT(MILLISECOND FROM {time})\nEXTRACT(DOW FROM {time})",
    ),
    (
        "double_call",
        "CEIL(price)\nABS({double})\nROUND({double} / 3, {n})\nTRUNCATE({double} / 3, 1)\nSIGNUM({double})\nCBRT({double})
        SQRT(ABS({double}))\nEXP(price)\nLN({double})\nLOG({double})\nLOG(2, {double})\nLOG2({long})\nLOG10({double} + 1)
        POWER({double}, 2)\nSIN({double})\nCOS({double})\nTAN(price)\nCOT(price)\nASIN({double})\nACOS({double})
        ATAN({double})\nATAN2({double}, {double})\nDEGREES({double})\nRADIANS({double})\nGREATEST({double}, {double})
        TRY_CAST({string} AS DOUBLE)\nBITWISE_CONVERT_LONG_BITS_TO_DOUBLE(big)",
    ),
    (
        "long",
        "cost\ncost\ncost\n({long} + {long})\n({long} - {n})\n({long} * {n})\n({long} / 3)\n({long} % 4)\n(-{long})
        SAFE_DIVIDE({long}, {long})\nCASE WHEN {test} THEN {long} END\nCASE WHEN {test} THEN {long} ELSE 0 END
        CASE WHEN {test} THEN 1 ELSE 0 END\nCASE Country WHEN {s} THEN {n} WHEN {s} THEN {long} END\nLENGTH({string})
        ABS({long})\nNVL({long}, {n})\nEXTRACT(DAY FROM __time)\nTIME_EXTRACT(__time, 'HOUR', 'Australia/Lord_Howe')
        {long_call}\n{long_call}\n{long_call}\n{long_call}",
    ),
    (
        "double",
        "price\nprice\nCAST({long} AS DOUBLE)\n({double} * {d})\n({double} + {long})\n({double} / 4)\n(-{double})
        CASE WHEN {test} THEN {double} ELSE 0 END\nFLOOR({double})
        ROUND(64 * {double_call})\nROUND(64 * {double_call})\nROUND(64 * {double_call})",
    ),
    (
        "time",
        "__time\n__time\n__time\n{floor}\n{floor}\n{floor}\n(__time + INTERVAL '1' HOUR)\nTIME_CEIL(__time, 'PT1H')
        CEIL({time} TO DAY)\nTIMESTAMPADD(MONTH, cost, {time})\nTIME_PARSE(TIME_FORMAT({time}, 'yyyy-MM-dd HH'))
        TO_TIMESTAMP({bucket})\nCAST(CAST({time} AS VARCHAR) AS TIMESTAMP)\nDATE_TRUNC('hour', {time})",
    ),
    (
        "floor",
        "DATE_TRUNC('hour', __time)\nDATE_TRUNC('day', __time, 'America/Havana')\nFLOOR(__time TO MONTH)
        TIME_FLOOR(CAST(__time AS TIMESTAMP), 'PT15M')\nTIME_FLOOR(__time, 'PT90M', NULL, 'America/New_York')
        TIME_FLOOR(__time, 'PT6H', TIMESTAMP '2026-01-01 01:00:00')\nCAST(__time AS DATE)\nTIME_FLOOR(__time, 'P1W')
        TIME_SHIFT(TIME_FLOOR(TIME_SHIFT(__time, 'P1D', 1), 'P1W'), 'P1D', -1)
        DATE_BIN(INTERVAL '90 minutes', __time, TIMESTAMP '2001-01-01')\nTIME_BUCKET('3600.000s', __time)
        DATE_TRUNC('week', __time + INTERVAL '1 day')\nDATE_TRUNC('day', __time - INTERVAL '90 minutes')",
    ),
    (
        "exact",
        "COUNT(*)\nCOUNT({value})\nSUM({long})\nMIN({long})\nMAX({long})\nCOUNT(DISTINCT {key})\nSUM(DISTINCT {long})
        COUNT(*) FILTER (WHERE {test})\nSUM({long}) FILTER (WHERE {test})\nSUM(1)",
    ),
    (
        "aggregate",
        "COUNT(*)\n{exact}\n{exact}\n{exact}\nAVG({long})\nAVG({double})\nSUM({double})\nMIN({value})\nMAX({value})
        MAX(big)\nAVG({long}) FILTER (WHERE {test})\nCOUNT(DISTINCT {key}) FILTER (WHERE {test})\nBOOL_OR({test})
        MIN({string}) FILTER (WHERE {test})\nSAFE_DIVIDE(1.0 * {exact}, {exact})\nLATEST({floor})\nEARLIEST({floor})
        {statistic}\n{statistic} FILTER (WHERE {test})\n{picked}\n{picked} FILTER (WHERE {test})\n{picked} IGNORE NULLS",
    ),
    (
        "statistic",
        "STDDEV(cost)\nSTDDEV_POP({double})\nVARIANCE({double})\nVAR_POP({long})\nSTDDEV(1e15 + price)\nVAR_SAMP(big)
        COVAR_POP({long}, price)\nCOVAR_SAMP(1e15 + price, cost)\nCORR(cost, {long})\nMEDIAN(cost)\nMEDIAN({double})\nMEDIAN(big)
        PERCENTILE_CONT(0.{digit}) WITHIN GROUP (ORDER BY {long})\nPERCENTILE_CONT(0.95) WITHIN GROUP (ORDER BY {double} DESC)",
    ),
    (
        "picked",
        "LATEST(cost)\nLATEST({value})\nEARLIEST({value})\nLATEST_BY({value}, {time})\nEARLIEST_BY({value}, {long})
        LATEST_BY({value}, {value})",
    ),
];

const STRINGS: [&str; 8] = ["a.com", "b.org", "", "de", "DE", "ü_%", "it's", "日本"];

fn instant(random: &mut StdRng) -> i64 {
    // Around the night on which New York's and Havana's clocks go back.
    let step = *[15 * MINUTE, HOUR, HOUR, DAY].choose(random).unwrap();
    time::parse("2026-11-01T05:00").unwrap()
        + step * random.random_range(-8..8)
        + [0, 0, 0, -1, 1].choose(random).unwrap()
}

fn event(random: &mut StdRng) -> String {
    let mut event = json!({
        "domain": STRINGS.choose(random), "Country": STRINGS[2..5].choose(random), "cost": random.random_range(-3..9),
        "big": ([i64::MIN, i64::MAX, i64::MAX - 1, 0, 5].choose(random)), "won": random.random_bool(0.5),
        "price": ([0.0, -0.0, 0.5, -1.25, 3.0].choose(random)),
    });
    event.as_object_mut().unwrap().retain(|_, _| random.random_bool(0.85));
    event["__time"] = Value::from(instant(random));
    event.to_string()
}

/// `form` decides the query's form, and `random` its literals.
fn expand(symbol: &str, depth: usize, form: &mut StdRng, random: &mut StdRng) -> String {
    let Some((_, choices)) = GRAMMAR.iter().find(|(name, _)| *name == symbol) else {
        return match symbol {
            "s" => format!("'{}'", STRINGS.choose(random).unwrap().replace('\'', "''")),
            "n" => random.random_range(0..7).to_string(),
            "d" => (*["0.0", "0.5", "3.0", "0.0", "2.5", "-0.0"].choose(random).unwrap()).into(),
            "digit" => random.random_range(1..4).to_string(),
            "seconds" => (instant(random) / 1_000).to_string(),
            "ms" => instant(random).to_string(),
            "text" => {
                let text = time::format(instant(random)).replace('T', " ");
                format!("'{}'", text.replace('Z', ["", "", "", "", "Z", "5", "+01:00"].choose(random).unwrap()))
            }
            _ => panic!("there is no symbol {symbol}"),
        };
    };
    let choices: Vec<_> = choices.lines().map(str::trim).collect();
    let is_deep = depth > 4 && choices.iter().any(|choice| choice.contains('{'));
    let mut parts = choices[if is_deep { 0 } else { form.random_range(0..choices.len()) }].split('{');
    let start = parts.next().unwrap().to_owned();
    parts.fold(start, |text, part| {
        let (symbol, rest) = part.split_once('}').unwrap();
        text + &expand(symbol, depth + 1, form, random) + rest
    })
}

/// The range in `SEEDS`, or else the first `count`.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let range = |text: String| text.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap());
    std::env::var("SEEDS").ok().and_then(range).unwrap_or(0..count)
}

#[tokio::test]
async fn queries_agree_with_and_without_pushdown_and_cache() {
    compare("query", 700).await;
}

#[tokio::test]
async fn joins_agree_with_and_without_their_rewrites() {
    compare("joined", 400).await;
}

async fn compare(symbol: &str, count: u64) {
    let mut random = StdRng::seed_from_u64(0);
    let fixture = Fixture::new(&(0..200).map(|_| event(&mut random)).collect::<Vec<_>>());
    let (mut failures, mut divided) = (Vec::new(), 0);
    for seed in seeds(count) {
        let mut random = StdRng::seed_from_u64(!seed);
        for round in 0..3 {
            let sql = expand(symbol, 0, &mut StdRng::seed_from_u64(seed), &mut random);
            let time_zone =
                parse_zone(["UTC", "UTC", "America/New_York", "Asia/Kolkata"][(seed as usize + round / 2) % 4])
                    .unwrap();
            *fixture.now.lock() = instant(&mut random);
            let answer = async |sql: &str, plan_cache| {
                // The rows of `sys.plain` go through DataFusion's own operators.
                let join_rewrites = !sql.contains("sys.plain");
                let mut lines = lines(
                    &fixture
                        .run(sql, &[], Options { time_zone, plan_cache, join_rewrites, ..Options::default() })
                        .await?,
                );
                if !sql.rsplit(')').next().unwrap().contains("ORDER BY") {
                    lines.sort();
                }
                Ok::<_, QueryError>(lines)
            };
            let plain = answer(&sql.replace("FROM events", "FROM sys.plain"), false).await;
            let (fresh, cached) = (answer(&sql, false).await, answer(&sql, true).await);
            *fixture.shares.lock() = Shares { too_large: 1, partitions_all: true, ..Shares::default() };
            let in_shares = answer(&sql, true).await;
            let Shares { partitioned, too_large, .. } = std::mem::take(&mut *fixture.shares.lock());
            // Only a scan that was refused whole is read in shares.
            divided += usize::from(partitioned > 0 && too_large == 0);
            // Where the groups themselves are the result, shares would not help.
            let is_refused = partitioned == 0 && matches!(in_shares, Err(QueryError::TooLarge(_)));
            if plain.is_err() || plain != fresh || plain != cached || plain != in_shares && !is_refused {
                let shown = |it| format!("{it:?}").chars().take(400).collect::<String>();
                let [plain, fresh, cached, in_shares] = [plain, fresh, cached, in_shares].map(shown);
                failures.push(format!(
                    "seed {seed} in {time_zone:?}: {sql}\nplain  {plain}\nfresh  {fresh}\ncached {cached}\nshares {in_shares}"
                ));
                break;
            }
        }
        fixture.scans.lock().clear();
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures[..failures.len().min(12)].join("\n\n"));
    assert!(divided * 4 >= seeds(count).count(), "only {divided} queries were read in shares");
}
