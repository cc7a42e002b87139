"""Rolls up summaries of many texts with a released binary, and reads them after an upgrade.

A text must give what it gives on raw rows now, or an error. If that is not the release's answer, the query that `rows_gone` quotes must give it.
Each table has a day that the release rolls up, and one that stays raw until this binary does.
"""
import json

from _life import QUICK, TODAY, origins, update
from _upgrade import V0_2, OldCluster
from harness import DAY, need, promised, until

COLUMNS = {"n": "long", "s": "string", "d": "string", "path": "string", "nothing": "string", "day": "date", "t": "timestamp", "tags": "string[]", "j": "json", "k": "json"}
ROWS = [
    {"__time": TODAY - age * DAY, "n": n, "s": s, "d": "2024-01-31T00:00:00+01:00", "path": f"/a/{n}", "day": "2024-01-31", "t": "2024-03-10T01:00:00Z", "tags": ["ab", s, None], "j": {"k": 2, "p": 19.99, "a": a, "a - b": n % 3}, "k": k}
    for n, s, a, k in [(3, "1.5", 1, 9), (7, "2", 1.0, 10), (10, "1", 2, 1), (100, "2", "x", 1.0)]
    for age in (99, 20)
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
# 0.3.0 grouped JSON by its text. These summaries still serve their own queries, which now merge equal values.
MERGED = [f"SELECT {it}, COUNT(*) FROM @ GROUP BY 1" for it in (PART, "JSON_QUERY_ARRAY(j, '$.a')")]
# These are near to what some summary stored, which must not lend them its earlier meaning.
NEIGHBOURS = [
    *[f"SELECT COUNT(*), SUM(n) FROM @ WHERE {it}" for it in (f"{PART} = '1.0'", f"{PART} IN ('1', '1.0')", f"{PART} = '2'", f"{PART} <> '1'", "k = '1.0'")],
    "SELECT MAX(n) FILTER (WHERE k IN ('1', '1.0')) FROM @",
    "SELECT ARRAY_CONTAINS(JSON_QUERY_ARRAY(k, '$'), 1.0), COUNT(*) FROM @ GROUP BY 1",
    "SELECT COUNT(*) FROM @ WHERE CAST(day AS VARCHAR) = '2024-01-31'",
    r"SELECT SUBSTRING(x, 9) FROM (SELECT REGEXP_REPLACE(path, '\d+', 'N') AS x, COUNT(*) FROM @ GROUP BY 1)",
    "SELECT COUNT(DISTINCT k) FROM @",
]


def stored(value):
    """A `KEPT_` function gives JSON and arrays as their text, and a date as its midnight."""
    if isinstance(value, str):
        try:
            value = json.loads(value)
        except ValueError:
            value = value.removesuffix("T00:00:00.000Z")
    return json.dumps(value)


def check(release, taken, least_answered):
    """Of the `taken` summaries that the release accepts, `least_answered` must still answer their own texts. Otherwise errors alone would pass."""
    with OldCluster(release, *QUICK) as c:
        def answer(query, cell=stored):
            reply = c.sql(query)[1]
            return sorted([cell(it) for it in row] for row in reply["rows"]) if "rows" in reply else reply["code"]

        c.create("raw", {name: kind for name, kind in COLUMNS.items() if release != V0_2 or kind in ("long", "string")})
        c.load("raw", ROWS)
        table, queries = c.call("/v1/tables/raw")[1], {}
        for number, (summary, query) in enumerate(CASES):
            if c.call("/v1/tables", {**table, "name": f"t{number}", "keep": {"raw": "30d"}, "summaries": [summary]})[0] == 200:
                c.load(f"t{number}", ROWS)
                if isinstance(answer(query.replace("@", "raw")), list):
                    queries[f"t{number}"] = query
        need(len(queries) == taken, f"the release takes {len(queries)} of the summaries")
        need(until(lambda: all(answer(f"SELECT * FROM {it}") == "rows_gone" for it in queries), 120), "the days were not rolled up")
        before = {name: answer(query.replace("@", name)) for name, query in queries.items()}

        def is_answered(when, name, query):
            own, right = (answer(query.replace("@", it), json.dumps) for it in (name, "raw"))
            is_expected = isinstance(own, list) or own in ("rows_gone", "invalid_query", "syntax", "unsupported")
            promised(is_expected and own in (right, "rows_gone"), f"{when}, {query} gave {own} on {name}, and {right} on raw rows")
            return isinstance(own, list)

        def compare(when, neighbours=()):
            unanswered = [query for name, query in queries.items() if not is_answered(when, name, query)]
            promised(len(queries) - len(unanswered) >= least_answered, f"{when}, {len(unanswered)} of {len(queries)} texts have no answer: {unanswered}")
            for name, query in queries.items():
                for neighbour in neighbours:
                    is_answered(when, name, neighbour)
                if (own := answer(query.replace("@", name))) != before[name] and isinstance(before[name], list):
                    if isinstance(own, list) and query in MERGED:
                        continue
                    reason = c.sql(f"SELECT * FROM {name}")[1]["missing"][0]["reason"]
                    given = {it: answer(it) for it in reason.split("; one summary is read by: ")[1:]}
                    promised(before[name] in given.values(), f"{when}, the quoted queries gave {given}, where {query} gave {before[name]}, and now {own}")

        c.upgrade(finish=False)
        compare("during the upgrade")
        c.finish()
        compare("after the upgrade", NEIGHBOURS)
        for name in queries:
            table = c.call(f"/v1/tables/{name}")[1]
            code, reply = c.call(f"/v1/tables/{name}", {**table, "columns": [*table["columns"], {"name": "more", "type": "long"}]}, method="PUT")
            promised(code == 200, f"an update beside {table['summaries']} got {code} {reply}")
        compare("after an update")
        for name, query in queries.items():
            table = c.call(f"/v1/tables/{name}")[1]
            # A text that now fails on these rows would keep their day raw, so its owner leaves only the quoted form.
            fails = answer(query.replace("@", "raw")) == "invalid_query"
            update(c, table, keep={"raw": "10d"}, summaries=table["summaries"][-1:] if fails else table["summaries"])
        promised(until(lambda: all(origins(c, it) == {"rollup"} for it in queries), 120), "the later days were not rolled up")
        compare("after a roll-up by this binary")
        for name in queries:
            update(c, c.call(f"/v1/tables/{name}")[1], summaries=[{"by": ["path"], "aggregates": ["COUNT(*)"]}])
        compare("once they had left the table file")
