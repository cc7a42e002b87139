#!/usr/bin/env python3
"""After an upgrade, a summary whose SQL is now refused, such as the path `$.a - b`, cannot be read by its text, and blocks every update of its table.

Promise: docs/guides/roll-up.md, "A summary keeps the meaning that its SQL had in the release that compiled it", and "Updating the table file leaves these summaries as they are".
Cause: sql/src/earlier.rs needs this release's plan of the query, and sql/src/summary.rs compiles every text of an update anew.
Right: the answers from before the upgrade, while the rest of a query, and days with raw rows, get this release's meaning.
"""
from _upgrade import *

COLUMNS = {"n": "long", "s": "string", "b": "boolean", "tags": "string[]", "j": "json", "k": "json", "part": {"type": "string", "as": "JSON_VALUE(j, '$.a - b')"}}
ODD, QUOTED = "JSON_VALUE(j, '$.a - b')", "CASE WHEN n > 5 THEN n ELSE CASE WHEN n > 0 THEN '8' END END"
KEYS = [
    ODD, "TIME_BUCKET(3, __time)", "CAST(tags AS VARCHAR(1) ARRAY)", "GREATEST(j, k)", "j < k", "'1' || n + 1", "1 < n < 5", QUOTED, "s * n",
    "COALESCE(JSON_VALUE(j, '$.k'), 0) * n",
]
TOTALS = [
    f"SUM({ODD})", f"MAX({QUOTED})", f"COUNT(*) FILTER (WHERE {ODD} = '1' AND n > 0)", "SUM(s * n)", "AVG(COALESCE(JSON_VALUE(j, '$.k'), 0) * n)",
    "SUM(CASE WHEN n > 5 THEN COALESCE(JSON_VALUE(j, '$.k'), 0) * n ELSE 0 END)", f"APPROX_COUNT_DISTINCT({QUOTED})",
]
CASES = [  # A summary, and a query of it.
    *[({"by": [key], "aggregates": ["COUNT(*)"]}, f"SELECT {key}, COUNT(*) FROM {{}} GROUP BY 1") for key in KEYS],
    *[({"by": ["b"], "aggregates": [total]}, f"SELECT b, {total} FROM {{}} GROUP BY b ORDER BY 2 DESC LIMIT 5") for total in TOTALS],
    ({"aggregates": ["SUM(n)"], "where": f"{ODD} = '1' AND n > 0"}, f"SELECT sum(n) FROM {{}} WHERE n > 0 AND __time > '2000-01-01' AND {ODD.lower()} = '1'"),
    ({"by": [ODD], "aggregates": ["SUM(n)"]}, f"SELECT {ODD} / 2, SUM(n) FROM {{}} WHERE {ODD} > 0 GROUP BY {ODD}"),
]


def main():
    with OldCluster(V0_3, *QUICK) as c:
        def answer(query):
            reply = c.sql(query)[1]
            return sorted(reply["rows"], key=json.dumps) if "rows" in reply else reply["code"]

        rows = [{"n": n, "s": "1.5", "b": n > 5, "tags": ["ab"], "j": {"k": 2, "a - b": n % 3}, "k": n} for n in (3, 7, 10)]
        tables = [c.create(f"t{i}", COLUMNS, keep={"raw": "30d"}, summaries=[summary]) for i, (summary, _) in enumerate(CASES)]
        for table in tables:
            c.load(table["name"], [{"__time": TODAY - 99 * DAY, **row} for row in rows])
        need(until(lambda: all(answer(f"SELECT n FROM {it['name']}") == "rows_gone" for it in tables), 90), "the days were not rolled up")
        queries = [query.replace("{}", f"t{i}") for i, (_, query) in enumerate(CASES)]
        before = {query: answer(query) for query in queries}
        need(all(isinstance(it, list) for it in before.values()), f"the earlier release does not read its summaries: {before}")

        def compare(when):
            # A number in quotes is now a number, where a key allows it.
            as_text = lambda rows: [[str(it) for it in row] for row in rows] if isinstance(rows, list) else rows
            for query, rows in before.items():
                promised(sorted(as_text(answer(query))) == sorted(as_text(rows)), f"{when}, {query} gave {answer(query)}, not {rows}")

        c.upgrade(finish=False)
        compare("during the upgrade")
        c.finish()
        compare("after the upgrade")
        for table in tables:
            table["columns"].append({"name": "more", "type": "long"})
            code, reply = c.call(f"/v1/tables/{table['name']}", table, method="PUT")
            promised(code == 200, f"an update beside {table['summaries']} got {code} {reply}")
        compare("after an update")
        recent = f"SELECT {ODD}, COUNT(*) FROM t0 WHERE __time > TIMESTAMP '{iso(TODAY - DAY)}' GROUP BY 1"
        other = f"SELECT {ODD}, JSON_VALUE('1', '$.size()'), COUNT(*) FROM t0 GROUP BY 1"
        for query in recent, other:
            promised(answer(query) == "unsupported", f"{query} gave {answer(query)}")


run(main)
