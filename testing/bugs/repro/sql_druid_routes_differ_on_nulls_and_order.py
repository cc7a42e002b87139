"""Druid's routes give other rows than Druid 33: buckets out of order, and other matches for nulls in three filters.

Promise: docs/reference/compatibility.md lists the differences from Druid, and none of these.
Cause: crates/api/src/native and crates/sql/src/rewrite followed SQL's rules there.
Right: Druid's answers, which crates/cli/tests/clients/druid/answers.jsonl has too. Druid refuses a sketch of an array.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import START
from harness import DAY, Cluster, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"s": "string", "n": "long", "tags": "string[]"}, sort_by=["s"])
        c.load("t", [{"__time": START + n * 20 * DAY, "s": ["a", "", None][n % 3], "n": n, "tags": ["x", "y"]} for n in range(30)])

        def sql(query):
            return c.call("/druid/v2/sql", {"query": query, "resultFormat": "array"})[1]

        def native(kind, **fields):
            return c.call("/druid/v2", {"queryType": kind, "dataSource": "t", "intervals": ["2020-01-01/2030-01-01"], "granularity": "all", **fields})

        sums = sql("SELECT SUM(n) FROM t GROUP BY TIME_FLOOR(__time, 'P1D')")
        promised(sums == [[n] for n in range(30)], f"the days came in the order {sums}")
        found = sql("SELECT COUNT(*) FROM t WHERE MV_OVERLAP(s, ARRAY['a', NULL])")
        promised(found == [[20]], f"MV_OVERLAP with a null found {found} rows")
        _, found = native("groupBy", dimensions=["s"], filter={"type": "search", "dimension": "s", "query": {"type": "all"}})
        promised([it["event"]["s"] for it in found] == ["", "a"], f"a search for all found {found}")
        _, found = native("groupBy", dimensions=["s"], having={"type": "dimSelector", "dimension": "s", "value": ""})
        promised([it["event"]["s"] for it in found] == [None, ""], f"a dimSelector of the empty string found {found}")
        status, found = native("timeseries", aggregations=[{"type": "thetaSketch", "name": "n", "fieldName": "tags"}])
        promised(status == 501, f"a sketch of an array with two values gave {found}")


run(main)
