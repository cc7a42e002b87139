"""The queries of the family `dates`, in the form that `harness.expand` takes.

`$ZONE` is the query's zone, `$NOW` its time, and `$HERE` the zone whose clocks change. A literal in «» may be sent as a parameter.
"""

# A macro repeats the text of its argument wherever that is used, so those that use one twice bind it by a lambda.
MACROS = """
SET TimeZone = 'UTC';
PRAGMA disable_optimizer;
CREATE MACRO wall(t, z) AS timezone(z, make_timestamptz(epoch_us(t::TIMESTAMP)));
CREATE MACRO later(w, z) AS make_timestamp(epoch_us(timezone(z, w::TIMESTAMP)));
-- Of a time that the clocks show twice, DuckDB takes the second and Baton the first.
CREATE MACRO instant(w, z) AS list_transform([w::TIMESTAMP], lambda shown:
    IF(wall(later(shown - INTERVAL 1 DAY, z) + INTERVAL 1 DAY, z) = shown,
        later(shown - INTERVAL 1 DAY, z) + INTERVAL 1 DAY, later(shown, z)))[1];
CREATE MACRO parsed(s, z) AS list_transform([s::VARCHAR], lambda written:
    IF(regexp_matches(written, '(Z|[+-]..:..)$'), make_timestamp(epoch_us(written::TIMESTAMPTZ)), instant(written, z)))[1];
CREATE MACRO by_calendar(t, step, z) AS list_transform([struct_pack(a := t, b := step)], lambda m:
    IF(m['b'] = INTERVAL 0 DAY, m['a'], instant(wall(m['a'], z) + m['b'], z)))[1];
-- `steps` has months, days and milliseconds.
CREATE MACRO moved(t, steps, n, z) AS
    by_calendar(t, to_months((n * steps[1])::INT) + to_days((n * steps[2])::INT), z) + to_milliseconds(n::BIGINT * steps[3]);
CREATE MACRO moved_date(d, steps, n, z) AS
    instant(d + to_months((n * steps[1])::INT) + to_days((n * steps[2])::INT), z) + to_milliseconds(n::BIGINT * steps[3]);
-- The most months that can be added to the first time without passing the second.
CREATE MACRO months_between(t, u, z) AS list_transform([[t, u]], lambda ends:
    list_transform([date_diff('month', wall(ends[1], z)::DATE, wall(ends[2], z)::DATE)], lambda k:
        k - IF(sign(epoch_ms(moved(ends[1], [1, 0, 0], k, z)) - epoch_ms(ends[2])) = sign(k), sign(k), 0))[1])[1];
CREATE MACRO whole_days(unit, t, z) AS instant(date_trunc(unit, wall(t, z)), z);
-- The start of a day counts as its midnight, even if the clocks skipped that.
CREATE MACRO clock(t, z) AS list_transform([t], lambda u:
    epoch_ms(IF(whole_days('day', u, z) = u, wall(u, z)::DATE, wall(u, z))))[1];
CREATE MACRO day_ceiling(t, z) AS list_transform([t], lambda u:
    IF(whole_days('day', u, z) = u, u, instant(wall(u, z)::DATE + 1, z)))[1];
CREATE MACRO whole_hour(t, z) AS list_transform([t], lambda h: list_transform([date_trunc('hour', wall(h, z))], lambda top:
    IF(wall(h - (wall(h, z) - top), z) = top, h - (wall(h, z) - top), instant(top, z)))[1])[1];
CREATE MACRO binned(w, length, origin) AS
    epoch_ms(floor((epoch_ms(w::TIMESTAMP) - epoch_ms(origin::TIMESTAMP))::DOUBLE / length)::BIGINT * length + epoch_ms(origin::TIMESTAMP));
CREATE MACRO time_text(t, z) AS strftime(wall(t, z), '%Y-%m-%d %H:%M:%S');
"""

SUMMARIES = [
    {"by": ["n"], "aggregates": ["MIN(d)", "MAX(t)", "MAX(__time)"]},
    {"by": ["d", "e"], "aggregates": ["SUM(n)", "MAX(t)"]},
    {"by": ["CAST(t AS DATE)", "DATE_TRUNC('month', d)", "t + INTERVAL '1' DAY"], "aggregates": ["SUM(n)", "MIN(d)"]},
    {"by": ["JSON_VALUE(j, '$.day')", "TIME_FLOOR(t, 'P1D', NULL, $HERE)"], "aggregates": ["SUM(n)"]},
]


def picks(first: str, other: str) -> list[str]:
    """The ways to choose between a value of the rule `first` and one of the rule `other`."""
    a, b = f"<{first}>", f"<{other}>"
    calls = [f"{name}({x}, {y})" for name in ["COALESCE", "GREATEST", "LEAST"] for x, y in [(a, b), (b, a)]]
    cases = [f"CASE WHEN <condition> THEN {x} ELSE {y} END" for x, y in [(a, b), (b, a)]]
    return [*calls, *cases, f"NULLIF({a}, {b})", f"CASE n WHEN 0 THEN NULL WHEN 1 THEN {b} ELSE {a} END"]


def tests(first: str, other: str) -> list[str]:
    """The ways to compare a value of the rule `first` with those of the rule `other`."""
    a, b = f"<{first}>", f"<{other}>"
    lists = [f"{a} <not> IN ({b}, {b})", f"{a} <not> IN ({b}, {b}, {b}, {b}, NULL)", f"{a} <not> BETWEEN {b} AND {b}"]
    others = [f"{a} IS <not> DISTINCT FROM {b}", f"CASE {a} WHEN {b} THEN TRUE WHEN {b} THEN FALSE END"]
    return [f"({it})" for it in [f"{a} <sign> {b}", f"{b} <sign> {a}"] * 3 + lists + others]


def relations(kind: str) -> list[str]:
    """Subqueries whose column `v` is a value of the rule `kind` that has gone through other operators."""
    rows = f"(SELECT id, n, <{kind}> AS v FROM <rows>)"
    ordered = "<named json number>" if kind == "json number" else "v"
    return [
        rows,
        f"(SELECT DISTINCT <{kind}> AS v FROM <rows>)",
        f"(SELECT <{kind}> AS v FROM <rows> <set operator> SELECT <{kind}> FROM <rows>)",
        f"(SELECT <extreme>({ordered}) AS v FROM {rows} GROUP BY n)",
        f"(SELECT <picking window>({ordered}) OVER (PARTITION BY n ORDER BY id) AS v FROM {rows})",
        f"(WITH w AS {rows} SELECT COALESCE(a.v, b.v) AS v FROM w a <join> w b ON a.id = b.id + 1)",
        f"(SELECT (SELECT <extreme>({ordered}) FROM {rows} b WHERE b.n = a.n) AS v FROM <rows> a)",
    ]


GRAMMAR = {
    "sign": ["=", "=", "<>", "<", "<=", ">", ">="],
    "not": ["", "", "NOT"],
    "extreme": ["MIN", "MAX"],
    "picking window": ["LAG", "LEAD", "FIRST_VALUE", "LAST_VALUE", "MIN", "MAX"],
    "set operator": ["UNION ALL", "UNION", "INTERSECT", "EXCEPT"],
    "subset": ["INTERSECT", "EXCEPT"],
    "join": ["JOIN", "LEFT JOIN", "FULL JOIN"],
    "plus": ["+", "-"],
    "zone": ["$HERE", "$HERE", "z", "'UTC'"],
    "unit": ["day", "day", "day", "week", "month", "quarter", "year"],
    "field": ["HOUR", "DAY", "MINUTE", "ISODOW", "DOY", "WEEK", "MONTH", "QUARTER", "YEAR", "ISOYEAR"],
    "count": ["n", "«1»", "(«-1»)", "«7»", "0", "«30»", ("JSON_VALUE(j, '$.n' RETURNING BIGINT)", "(j ->> 'n')::BIGINT")],
    # DuckDB gets an interval's months, days and milliseconds.
    "simple interval": [
        ("INTERVAL '1' DAY", "[0, 1, 0]"),
        ("INTERVAL '1 day'", "[0, 1, 0]"),
        ("INTERVAL '1 week'", "[0, 7, 0]"),
        ("INTERVAL '1' MONTH", "[1, 0, 0]"),
        ("INTERVAL '24' HOUR", "[0, 0, 86400000]"),
        ("INTERVAL '1 hour'", "[0, 0, 3600000]"),
        ("INTERVAL '30' MINUTE", "[0, 0, 1800000]"),
    ],
    "interval": [
        *["<simple interval>"] * 8,
        ("INTERVAL '0' DAY", "[0, 0, 0]"),
        ("INTERVAL '-2 days'", "[0, -2, 0]"),
        ("INTERVAL '1' YEAR", "[12, 0, 0]"),
        ("INTERVAL '1-1' YEAR TO MONTH", "[13, 0, 0]"),
        ("INTERVAL '1 2:30' DAY TO MINUTE", "[0, 1, 9000000]"),
        ("INTERVAL '1 month 1 day 2 hours'", "[1, 1, 7200000]"),
        ("INTERVAL '1.5 days'", "[0, 1, 43200000]"),
        ("CAST(«'1 day'» AS INTERVAL)", "[0, 1, 0]"),
        ("INTERVAL n DAY", "[n * 0, n, 0]"),
        ("(INTERVAL '1' DAY + INTERVAL '1' HOUR)", "[0, 1, 3600000]"),
        ("(-INTERVAL '1' DAY)", "[0, -1, 0]"),
        "CASE WHEN n > 0 THEN <simple interval> ELSE <simple interval> END",
    ],
    "json day": [("JSON_VALUE(j, '$.day')", "(j ->> 'day')"), ("JSON_VALUE(j, '$.days[1]')", "(j ->> '$.days[1]')")],
    "json time": [("JSON_VALUE(j, '$.at')", "(j ->> 'at')"), "<json day>"],
    "json number": [("JSON_VALUE(j, '$.x')", "(j ->> 'x')"), ("JSON_VALUE(j, '$.n')", "(j ->> 'n')")],
    # DuckDB would order it as text.
    "named json number": [("v", "v::DOUBLE")],
    "written": ["s", "«'<time text>'»", "<json time>", "COALESCE(<json time>, s)"],
    "date": [
        *["d", "e"] * 4,
        *["DATE '<day text>'", "<picked date>"] * 2,
        *[("CAST(<time> AS DATE)", "wall({0}, $ZONE)::DATE")] * 2,
        ("DATE(<time>)", "wall({0}, $ZONE)::DATE"),
        "CAST(<date> AS DATE)",
        ("CURRENT_DATE", "wall($NOW, $ZONE)::DATE"),
        ("CAST(<written> AS DATE)", "left({0}, 10)::DATE"),
        ("TRY_CAST(<written> AS DATE)", "left({0}, 10)::DATE"),
        ("JSON_VALUE(j, '$.day' RETURNING DATE)", "(j ->> 'day')::DATE"),
        ("TO_DATE(<json day>, 'YYYY-MM-DD')", "{0}::DATE"),
        "CAST(CAST(<date> AS VARCHAR) AS DATE)",
        ("(<date> <plus> <count>)", "({0} {1} ({2})::INT)"),
        ("(<count> + <date>)", "({1} + ({0})::INT)"),
    ],
    "date or literal": ["<date>", ("«'<day text>'»", "DATE '{0}'"), "<date>"],
    "picked date": picks("date", "date or literal"),
    "midnight": [("<date>", "instant({0}, $ZONE)")],
    # A date that is moved or cut by whole days is shown as a time, but goes on counting in days. DuckDB gets the date.
    "day": [
        "<date>",
        "<date>",
        ("(<day> <plus> INTERVAL '1' <calendar unit>)", "({0} {1} INTERVAL '1' {2})::DATE"),
        ("DATE_TRUNC('<unit>', <day>)", "DATE_TRUNC('{0}', {1})::DATE"),
    ],
    "from date": [
        *[("(<day> <plus> <interval>)", "moved_date({0}, {2}, {1}1, $ZONE)"), "<bucket of date>"] * 3,
        ("(<date> + <simple interval> * <count>)", "moved_date({0}, {1}, {2}, $ZONE)"),
        ("TIMESTAMPADD(<step>, <count>, <day>)", "moved_date({2}, {0}, {1}, $ZONE)"),
        ("TIME_SHIFT(<day>, <simple period>, <count>)", "moved_date({0}, {1}, {2}, $ZONE)"),
        ("TIME_SHIFT(<midnight>, 'P1DT1H', <count>)", "moved({0}, [0, 1, 3600000], {1}, $ZONE)"),
    ],
    "moment": ["<time>", "<midnight>", "<time>", "<midnight>", "<time>", "<from date>"],
    "moment or literal": ["<moment>", ("«'<time text>'»", "parsed('{0}', $ZONE)"), "<moment>"],
    "written time": [("<written>", "parsed({0}, $ZONE)")],
    "constant": [*["<typed constant>"] * 4, ("«'<time text>'»", "parsed('{0}', $ZONE)")],
    "typed constant": [
        ("TIMESTAMP '<time text>'", "parsed('{0}', $ZONE)"),
        ("DATE '<day text>'", "instant('{0}', $ZONE)"),
        ("CAST(«'<day text>'» AS DATE) <plus> <simple interval>", "moved_date(DATE '{0}', {2}, {1}1, $ZONE)"),
        ("TIMESTAMP '<clock text>' <plus> <simple interval>", "moved(instant('{0}', $ZONE), {2}, {1}1, $ZONE)"),
    ],
    "time": [
        *["__time", "t"] * 5,
        *["<shifted>", "<bucket>", "<converted>"] * 3,
        *["<picked time>"] * 2,
    ],
    "picked time": picks("time", "moment or literal"),
    "converted": [
        ("TIMESTAMP '<time text>'", "parsed('{0}', $ZONE)"),
        ("NOW()", "$NOW"),
        ("CAST(<date> AS TIMESTAMP)", "instant({0}, $ZONE)"),
        ("CAST(<written> AS TIMESTAMP)", "parsed({0}, $ZONE)"),
        ("TIME_PARSE(<written>, NULL, <zone>)", "parsed({0}, {1})"),
        ("JSON_VALUE(j, '$.at' RETURNING TIMESTAMP)", "parsed(j ->> 'at', $ZONE)"),
        ("MILLIS_TO_TIMESTAMP(JSON_VALUE(j, '$.ms' RETURNING BIGINT))", "epoch_ms((j ->> 'ms')::BIGINT)"),
        ("CAST(CAST(<time> AS VARCHAR) AS TIMESTAMP)", "instant(time_text({0}, $ZONE), $ZONE)"),
    ],
    "shifted": [
        *[("(<time> <plus> <interval>)", "moved({0}, {2}, {1}1, $ZONE)")] * 4,
        ("(<interval> + <time>)", "moved({1}, {0}, 1, $ZONE)"),
        ("(<time> <plus> <count> * <simple interval>)", "moved({0}, {3}, {1}({2}), $ZONE)"),
        ("(<moment> <plus> <duration>)", "({0} {1} to_milliseconds({2}))"),
        ("TIMESTAMPADD(<step>, <count>, <time>)", "moved({2}, {0}, {1}, $ZONE)"),
        ("TIME_SHIFT(<time>, <period>, <count>)", "moved({0}, {1}, {2}, $ZONE)"),
        ("TIME_SHIFT(<time>, <period>, <count>, <zone>)", "moved({0}, {1}, {2}, {3})"),
    ],
    "step": [("DAY", "[0, 1, 0]"), ("HOUR", "[0, 0, 3600000]"), ("WEEK", "[0, 7, 0]"), ("MONTH", "[1, 0, 0]")],
    "simple period": [("'P1D'", "[0, 1, 0]"), ("'PT24H'", "[0, 0, 86400000]"), ("'P1M'", "[1, 0, 0]")],
    "period": [*["<simple period>"] * 3, ("'P1DT1H'", "[0, 1, 3600000]")],
    "bucket": [
        *[("DATE_TRUNC('<unit>', <time>)", "whole_days('{0}', {1}, $ZONE)")] * 3,
        ("DATE_TRUNC('<unit>', <time>, <zone>)", "whole_days('{0}', {1}, {2})"),
        ("DATE_TRUNC('hour', <time>)", "whole_hour({0}, $ZONE)"),
        ("FLOOR(<time> TO <unit>)", "whole_days('{1}', {0}, $ZONE)"),
        ("CEIL(<time> TO DAY)", "day_ceiling({0}, $ZONE)"),
        ("TIME_FLOOR(<time>, 'P1W')", "whole_days('week', {0}, $ZONE)"),
        ("TIME_FLOOR(<time>, 'PT1H', NULL, <zone>)", "whole_hour({0}, {1})"),
        ("TIME_CEIL(<time>, 'P1D', NULL, <zone>)", "day_ceiling({0}, {1})"),
        ("TIME_BUCKET(INTERVAL '1 day', <time>)", "whole_days('day', {0}, $ZONE)"),
        ("TIME_BUCKET('7 days', <time>)", "whole_days('week', {0}, $ZONE)"),
        ("TIME_BUCKET(INTERVAL '1' MONTH, <time>)", "whole_days('month', {0}, $ZONE)"),
        ("TIME_BUCKET(INTERVAL '6 hours', <time>)", "binned({0}, 21600000, '2000-01-03')"),
        ("DATE_BIN(INTERVAL '2 days', <time>)", "instant(binned(wall({0}, $ZONE), 172800000, '1970-01-01'), $ZONE)"),
        ("DATE_BIN(INTERVAL '3' DAY, <time>, DATE '2001-01-01')", "instant(binned(wall({0}, $ZONE), 259200000, '2001-01-01'), $ZONE)"),
        ("DATE_BIN('90 minutes', <time>, TIMESTAMP '<clock text>')", "binned({0}, 5400000, instant('{1}', $ZONE))"),
    ],
    # DuckDB gets its milliseconds.
    "duration": [
        ("(<time> - <moment>)", "(epoch_ms({0}) - epoch_ms({1}))"),
        ("(<moment> - <time>)", "(epoch_ms({0}) - epoch_ms({1}))"),
        ("(t - __time + INTERVAL '1' HOUR)", "(epoch_ms(t) - epoch_ms(__time) + 3600000)"),
        ("COALESCE(<duration>, INTERVAL '24' HOUR)", "COALESCE({0}, 86400000)"),
    ],
    "length": [("INTERVAL '1' DAY", "86400000"), ("INTERVAL '23 hours'", "82800000"), ("INTERVAL '0' SECOND", "0"), "<duration>"],
    "long": [
        ("EXTRACT(<field> FROM <moment>)", "EXTRACT({0} FROM wall({1}, $ZONE))"),
        "(<date> - <date>)",
        ("DATE_PART('<field>', <moment>)", "EXTRACT({0} FROM wall({1}, $ZONE))"),
        ("TIME_EXTRACT(<time>, '<field>', <zone>)", "EXTRACT({1} FROM wall({0}, {2}))"),
        ("EXTRACT(EPOCH FROM <moment>)", "floor(epoch_ms({0})::DOUBLE / 1000)::BIGINT"),
        ("EXTRACT(EPOCH FROM <duration>)", "floor({0}::DOUBLE / 1000)::BIGINT"),
        ("CAST(<duration> AS BIGINT)", "{0}"),
        ("JSON_VALUE(JSON_OBJECT('k': <moment>), '$.k' RETURNING BIGINT)", "epoch_ms({0})"),
        ("TIMESTAMP_TO_MILLIS(<moment>)", "epoch_ms({0})"),
        ("TIMESTAMPDIFF(HOUR, <moment>, <moment>)", "((epoch_ms({1}) - epoch_ms({0})) / 3600000)"),
        ("TIMESTAMPDIFF(DAY, <date>, <date>)", "({1} - {0})"),
        ("TIMESTAMPDIFF(DAY, <date>, DATE_TRUNC('day', <time>))", "(wall({1}, $ZONE)::DATE - {0})"),
        ("TIMESTAMPDIFF(DAY, <time>, <moment>)", "((clock({1}, $ZONE) - clock({0}, $ZONE)) / 86400000)"),
        ("TIMESTAMPDIFF(MONTH, <time>, <moment>)", "months_between({0}, {1}, $ZONE)"),
        ("TIMESTAMPDIFF(WEEK, <date>, <date>)", "(({1} - {0}) / 7)"),
    ],
    "number": [
        *["<long>"] * 5,
        ("(<json number> <plus> <long>)", "({0}::DOUBLE {1} {2})"),
        ("(COALESCE(<json number>, 0) * <long>)", "(COALESCE({0}::DOUBLE, 0) * {1})"),
    ],
    "string": [
        "CAST(<date> AS VARCHAR)",
        ("CAST(<time> AS VARCHAR)", "time_text({0}, $ZONE)"),
        "('on ' || <date>)",
        ("CONCAT(<date>, '/', <time>)", "({0} || '/' || time_text({1}, $ZONE))"),
        ("TIME_FORMAT(<moment>, 'yyyy-MM-dd HH:mm')", "strftime(wall({0}, $ZONE), '%Y-%m-%d %H:%M')"),
        ("TIME_FORMAT(<time>, 'EEE dd', <zone>)", "strftime(wall({0}, {1}), '%a %d')"),
    ],
    "comparison": [*tests("moment", "moment or literal"), *tests("date", "date or literal"), *tests("duration", "length")[4:]],
    "condition": [
        "(n > 0)",
        "(<moment> <sign> <constant>)",
        *["<comparison>"] * 6,
        "(<moment> <sign> <written time>)",
        "(<long> <sign> <count>)",
        ("((<moment>, <date>) = (<moment or literal>, <date or literal>))", "({0} = {2} AND {1} = {3})"),
        ("(<json number> <sign> <long>)", "({0}::DOUBLE {1} {2})"),
        "(<moment> IS <not> NULL)",
        ("(<date> LIKE '%-0_')", "({0}::VARCHAR LIKE '%-0_')"),
        ("TIME_IN_INTERVAL(<moment>, '<day text>/P1D')", "(wall({0}, $ZONE)::DATE = DATE '{1}')"),
        "(<condition> OR <condition>)",
        "(NOT (<condition> AND <condition>))",
    ],
    "value": ["<shifted>", "<bucket>", "<from date>", "<picked time>", "<time>", "<date>", "<picked date>", "<number>", "<string>", "<condition>"],
    "filter": ["TRUE", "<condition>", "<window>"],
    "window": [
        "TRUE",
        "__time >= <constant>",
        "__time <sign> <constant>",
        "__time <not> BETWEEN <constant> AND <constant>",
        "<summarised time> <sign> <constant>",
        ("d <sign> <constant>", "instant(d, $ZONE) {0} {1}"),
        ("CAST(__time AS DATE) <sign> <constant>", "whole_days('day', __time, $ZONE) {0} {1}"),
    ],
    "summarised time": [
        ("DATE_TRUNC('<unit>', __time)", "whole_days('{0}', __time, $ZONE)"),
        ("DATE_TRUNC('hour', __time)", "whole_hour(__time, $ZONE)"),
        ("TIME_BUCKET('1 day', __time)", "whole_days('day', __time, $ZONE)"),
        ("DATE_TRUNC('<unit>', __time <plus> <simple interval>)", "whole_days('{0}', moved(__time, {2}, {1}1, $ZONE), $ZONE)"),
        (
            "DATE_TRUNC('week', __time + INTERVAL '1 day') - INTERVAL '1 day'",
            "moved(whole_days('week', moved(__time, [0, 1, 0], 1, $ZONE), $ZONE), [0, 1, 0], -1, $ZONE)",
        ),
        ("__time <plus> <simple interval>", "moved(__time, {1}, {0}1, $ZONE)"),
        ("DATE_TRUNC('month', d)", "instant(date_trunc('month', d), $ZONE)"),
        ("t + INTERVAL '1' DAY", "moved(t, [0, 1, 0], 1, $ZONE)"),
        ("TIME_FLOOR(t, 'P1D', NULL, $HERE)", "whole_days('day', t, $HERE)"),
    ],
    "summarised key": [
        *["<summarised time>"] * 5,
        *["d", "e - d", "COALESCE(d, e)"],
        ("CAST(__time AS DATE)", "wall(__time, $ZONE)::DATE"),
        ("CAST(t AS DATE)", "wall(t, $ZONE)::DATE"),
        ("EXTRACT(<field> FROM __time)", "EXTRACT({0} FROM wall(__time, $ZONE))"),
        ("CAST(JSON_VALUE(j, '$.day') AS DATE)", "(j ->> 'day')::DATE"),
    ],
    "summarised total": [("COUNT(*)", "COUNT(*) * $TWINS"), ("SUM(n)", "SUM(n) * $TWINS"), "MIN(d)", "MAX(t)"],
    "total": [
        "<summarised total>",
        "<extreme>(<time>)",
        "<extreme>(<date>)",
        "COUNT(DISTINCT <value>)",
        "MAX(<date>) - MIN(<date>)",
        ("LATEST_BY(<date>, MILLIS_TO_TIMESTAMP(id))", "arg_max_null({0}, id)"),
        ("CAST(SUM(<duration>) AS BIGINT)", "SUM({0}) * $TWINS"),
        ("SUM(<long>)", "SUM({0}) * $TWINS"),
        ("COUNT(*) FILTER (WHERE <condition>)", "COUNT(*) FILTER (WHERE {0}) * $TWINS"),
        ("CAST(MAX(<duration>) AS BIGINT)", "MAX({0})"),
        ("MAX(<date>) + <simple interval>", "moved_date(MAX({0}), {1}, 1, $ZONE)"),
    ],
    # Each row once. Nothing is pushed down through a LIMIT.
    "rows": ["(SELECT * FROM $TABLE WHERE twin = 0)", "(SELECT * FROM $TABLE WHERE twin = 0 LIMIT 999)"],
    **{f"{kind} relation": relations(kind) for kind in ["date", "time", "duration", "json time", "json number"]},
    "through relations": [
        ("SELECT v, v + INTERVAL '1' DAY, v || '' FROM <date relation>", "SELECT v, instant(v + 1, $ZONE), v || '' FROM {0}"),
        ("SELECT v, v - INTERVAL '1' DAY FROM <time relation>", "SELECT v, moved(v, [0, 1, 0], -1, $ZONE) FROM {0}"),
        ("SELECT CAST(v AS BIGINT), v < INTERVAL '1' DAY FROM <duration relation>", "SELECT v, v < 86400000 FROM {0}"),
        ("SELECT CAST(v AS DATE), CAST(v AS TIMESTAMP) FROM <json time relation>", "SELECT left(v, 10)::DATE, parsed(v, $ZONE) FROM {0}"),
        ("SELECT v > 1, v * 1.0 FROM <json number relation>", "SELECT v::DOUBLE > 1, v::DOUBLE FROM {0}"),
    ],
    "mixing relations": [
        "SELECT <time> FROM <rows> <set operator> SELECT <moment or literal> FROM <rows>",
        "SELECT <midnight> FROM <rows> UNION SELECT <time> FROM <rows>",
        # These keep the left side's type.
        (
            "SELECT <midnight> FROM <rows> <subset> SELECT <time> FROM <rows>",
            "SELECT wall(v, $ZONE)::DATE FROM (SELECT {0} AS v FROM {1} {2} SELECT {3} FROM {4})",
        ),
        "SELECT v FROM (SELECT <midnight> AS v FROM <rows> UNION ALL SELECT <time> FROM <rows>) WHERE v <sign> <constant>",
        "SELECT id FROM <rows> WHERE <moment> <not> IN (SELECT <moment> FROM <rows> WHERE <filter>)",
        "SELECT id FROM <rows> WHERE <moment> <sign> ANY (SELECT <moment> FROM <rows> WHERE id < 3)",
        "SELECT id FROM <rows> WHERE <moment or literal> <sign> (SELECT <extreme>(<moment>) FROM <rows> WHERE id < 3)",
        "SELECT a.id, b.id FROM <keyed> a <join> <keyed> b ON a.v = b.v",
        "SELECT a.id, b.id FROM <keyed> a LEFT JOIN <keyed> b USING (v)",
        "SELECT a.id, b.id FROM <keyed> a JOIN <keyed> b ON a.n = b.n AND a.v <sign> b.v",
        "SELECT id FROM <keyed> a WHERE <not> EXISTS (SELECT 1 FROM <keyed> b WHERE a.v = b.v AND a.id <> b.id)",
        "SELECT id FROM <keyed> a JOIN (VALUES (<typed constant>), (<typed constant>)) AS b(w) ON a.v <sign> b.w",
        "SELECT id, <moment> AS v FROM <rows> UNION ALL SELECT 0, __time FROM <rows> ORDER BY 2 DESC, 1 LIMIT 5",
        "SELECT id FROM <rows> ORDER BY <moment>, id LIMIT 5",
        "SELECT a, b, COUNT(*) FROM (SELECT <date> AS a, <bucket> AS b FROM <rows>) GROUP BY ROLLUP (a, b)",
        (
            "SELECT n FROM <rows> GROUP BY n HAVING <extreme>(<moment>) <sign> <constant>",
            "SELECT n FROM (SELECT n, {1}({2}) AS v FROM {0} GROUP BY n) WHERE v {3} {4}",
        ),
        (
            "SELECT id, COUNT(*) OVER (ORDER BY DATE_TRUNC('day', <time>) DESC RANGE INTERVAL '1' DAY PRECEDING) FROM <rows>",
            "SELECT id, COUNT(*) OVER (ORDER BY wall({0}, $ZONE)::DATE DESC RANGE INTERVAL '1' DAY PRECEDING) FROM {1}",
        ),
        "SELECT id, RANK() OVER (PARTITION BY <date> ORDER BY <moment>) FROM <rows>",
        "SELECT id, LAG(<date>, 1, DATE '<day text>') OVER (ORDER BY id), LEAD(<time>, 2, <constant>) OVER (ORDER BY id) FROM <rows>",
        "SELECT id, COUNT(*) OVER (ORDER BY <day> RANGE BETWEEN INTERVAL '1' <calendar unit> PRECEDING AND CURRENT ROW) FROM <rows>",
        "SELECT id, COUNT(*) OVER (ORDER BY <time or day> RANGE BETWEEN CURRENT ROW AND INTERVAL '24' HOUR FOLLOWING) FROM <rows>",
    ],
    "time or day": ["<time>", "<day>"],
    "calendar unit": ["DAY", "MONTH"],
    "keyed": ["(SELECT id, n, <moment> AS v FROM <rows>)"],
    "query": [
        *["SELECT id, <value> AS a, <value> AS b FROM <rows>"] * 3,
        *["SELECT id FROM <rows> WHERE <condition>"] * 2,
        *["SELECT <summarised key> AS k, <summarised total> FROM $TABLE WHERE <window> GROUP BY 1"] * 2,
        "SELECT <value> AS k, <total> AS a FROM $TABLE WHERE <filter> GROUP BY 1",
        "<through relations>",
        "<mixing relations>",
    ],
}  # fmt: skip
GRAMMAR["bucket of date"] = [(ours.replace("<time>", "<midnight>"), theirs) for ours, theirs in GRAMMAR["bucket"]]
