"""Rolls up summaries of many texts with a released binary, and reads them after an upgrade.

A text must give what it gives on raw rows now, or an error. If that is not the release's answer, the query that `rows_gone` quotes must give it.
"""
import json

from _life import QUICK, TODAY, update
from _upgrade import V0_2, OldCluster
from harness import DAY, need, promised, until

COLUMNS = {"n": "long", "s": "string", "d": "string", "path": "string", "nothing": "string", "day": "date", "t": "timestamp", "tags": "string[]", "j": "json", "k": "json"}
ROWS = [
    {"__time": TODAY - 99 * DAY, "n": n, "s": s, "d": "2024-01-31T00:00:00+01:00", "path": f"/a/{n}", "day": "2024-01-31", "t": "2024-03-10T01:00:00Z", "tags": ["ab", s, None], "j": {"k": 2, "p": 19.99, "a": a, "a - b": n % 3}, "k": k}
    for n, s, a, k in [(3, "1.5", 1, 9), (7, "2", 1.0, 10), (10, "1", 2, 1), (100, "2", "x", 1.0)]
]
VALUE, PRICE, ODD, PART = "JSON_VALUE(j, '$.k')", "JSON_VALUE(j, '$.p')", "JSON_VALUE(j, '$.a - b')", "JSON_QUERY(j, '$.a')"
QUOTED = "CASE WHEN n > 5 THEN n ELSE '0' END"
KEYS = [
    "UPPER(path)", r"REGEXP_REPLACE(path, '\d+', 'N')", r"REGEXP_LIKE(path, '.\d')", "LOWER(SUBSTRING(path, 6, 2))", "s > 1.2", "s * n", "LOG(2, n)",
    "CAST(day AS VARCHAR)", "CAST(d AS DATE)", "TRY_CAST(d AS DATE)", "SUBSTRING(CAST(day AS VARCHAR), 1, 7)", "CONCAT(day, '')", "day = d",
    "day + INTERVAL '1' DAY", "DATE_TRUNC('month', day)", "CAST(t AS DATE)", "t - INTERVAL '5 hours 30 minutes'", "t + -INTERVAL '5 hours 30 minutes'",
    "DATE_BIN('3', t)", "TIME_BUCKET(3, t)", "t > LEAST('2024-01-01', TIMESTAMP '2025-01-01')", "TIME_FLOOR(t, 'P1D', NULL, 'Europe/Berlin')",
    "tags && s", "tags && nothing", "ARRAY[n, '0']", QUOTED, "'2.5' + n", "'1' || n + 1",
    "n + 2 /* a /* b */ -- */\n", "n + 2 -- a\r b\n", ODD, PART, "GREATEST(j, k)", "j < k", f"COALESCE({VALUE}, 0) * n", f"{VALUE} % 10", f"ROUND({PRICE})",
    "JSON_QUERY_ARRAY(j, '$.a')", "JSON_OBJECT('n': n)", "PARSE_JSON(s)", "TRY_PARSE_JSON(path)", "JSON_MERGE(j, JSON_OBJECT('n': n))", "ARRAY_CONTAINS(JSON_QUERY_ARRAY(k, '$'), 1)",
]
TOTALS = [
    "APPROX_COUNT_DISTINCT(SUBSTRING(path, 6, 2))", "COUNT(*) FILTER (WHERE SUBSTRING(path, 4, 1) = '1')", "MAX(k)", "APPROX_COUNT_DISTINCT(k)",
    f"SUM({ODD})", f"COUNT(*) FILTER (WHERE {ODD} = '1' AND n > 0)", "SUM(s * n)", "SUM(n * '2.5')", f"MAX({QUOTED})", f"APPROX_COUNT_DISTINCT({QUOTED})",
    f"SUM({VALUE} * n)", f"SUM(-{VALUE} * n)", f"SUM({VALUE} + s)", f"SUM(({VALUE} + 1) / n)", f"MAX(ABS({VALUE}))", f"SUM(TRIM({PRICE}) * n)",
    f"SUM(COALESCE({PRICE}, 0) * n)", f"SUM(COALESCE({VALUE}, 0) + n)", "MAX(n) FILTER (WHERE k = '1')",
]
CONDITIONS = [
    "SUBSTRING(path, 4, 1) = '1'", "path ~ '^/a/1'", f"{PART} = '1'", f"{PART} IN ('1', '2', '\"x\"')", f"{PART} IS DISTINCT FROM '1'", f"{ODD} = '1' AND n > 0",
    f"{VALUE} * 2 > 3", "k = '1'",
]
CASES = [  # A summary, and the query that it stands for.
    *[({"by": [it], "aggregates": ["COUNT(*)"]}, f"SELECT {it}, COUNT(*) FROM @ GROUP BY 1") for it in KEYS],
    *[({"aggregates": [it]}, f"SELECT COUNT(*), {it} FROM @") for it in TOTALS],
    *[({"aggregates": ["SUM(n)"], "where": it}, f"SELECT COUNT(*), SUM(n) FROM @ WHERE {it}") for it in CONDITIONS],
    # These texts are refused now, and what was stored for them needs no other.
    ({"by": ["CAST(tags AS VARCHAR(1) ARRAY)"], "aggregates": ["COUNT(*)"]}, "SELECT tags, COUNT(*) FROM @ GROUP BY 1"),
    ({"by": ["1 < n < 5"], "aggregates": ["COUNT(*)"]}, "SELECT n, COUNT(*) FROM @ GROUP BY 1"),
    ({"aggregates": ["DS_HISTOGRAM(DS_QUANTILES_SKETCH(n), 8, 5)"]}, "SELECT COUNT(*) FILTER (WHERE n <= 8), COUNT(*) FILTER (WHERE n > 5) FROM @"),
]


def stored(value):
    """A `KEPT_` function gives JSON and arrays as their text, and a date as its midnight."""
    if isinstance(value, str):
        try:
            value = json.loads(value)
        except ValueError:
            value = value.removesuffix("T00:00:00.000Z")
    return json.dumps(value)


def check(release):
    with OldCluster(release, *QUICK) as c:
        def answer(query):
            reply = c.sql(query)[1]
            return sorted([stored(it) for it in row] for row in reply["rows"]) if "rows" in reply else reply["code"]

        c.create("raw", {name: kind for name, kind in COLUMNS.items() if release != V0_2 or kind in ("long", "string", "timestamp")})
        c.load("raw", ROWS)
        table, queries = c.call("/v1/tables/raw")[1], {}
        for number, (summary, query) in enumerate(CASES):
            if c.call("/v1/tables", {**table, "name": f"t{number}", "keep": {"raw": "30d"}, "summaries": [summary]})[0] == 200:
                c.load(f"t{number}", ROWS)
                if isinstance(answer(query.replace("@", "raw")), list):
                    queries[f"t{number}"] = query
        need(len(queries) > len(CASES) / 2, f"the release takes only {len(queries)} of the summaries")
        need(until(lambda: all(answer(f"SELECT * FROM {it}") == "rows_gone" for it in queries), 120), "the days were not rolled up")
        before = {name: answer(query.replace("@", name)) for name, query in queries.items()}

        def compare(when):
            for name, query in queries.items():
                own, right = answer(query.replace("@", name)), answer(query.replace("@", "raw"))
                promised(own in (right, "rows_gone"), f"{when}, {query} gave {own}, and {right} on raw rows")
                if own != before[name] and isinstance(before[name], list):
                    reason = c.sql(f"SELECT * FROM {name}")[1]["missing"][0]["reason"]
                    given = {it: answer(it) for it in reason.split("; one summary is read by: ")[1:]}
                    # A summary that groups JSON by its text still serves its own query, which now merges equal values.
                    promised(before[name] in given.values() or isinstance(own, list), f"{when}, the quoted queries gave {given}, where {query} gave {before[name]}, and now {own}")

        c.upgrade(finish=False)
        compare("during the upgrade")
        c.finish()
        compare("after the upgrade")
        for name in queries:
            table = c.call(f"/v1/tables/{name}")[1]
            code, reply = c.call(f"/v1/tables/{name}", {**table, "columns": [*table["columns"], {"name": "more", "type": "long"}]}, method="PUT")
            promised(code == 200, f"an update beside {table['summaries']} got {code} {reply}")
        compare("after an update")
        for name in queries:
            update(c, c.call(f"/v1/tables/{name}")[1], summaries=[{"by": ["path"], "aggregates": ["COUNT(*)"]}])
        compare("once they had left the table file")
