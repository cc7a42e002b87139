"""`FLOOR(a / 2)`, `SAFE_DIVIDE(a, 2)` and `CAST(a / 2 AS BIGINT)` are refused if a subquery names a `JSON_VALUE` as `a`.

So is `MILLIS_TO_TIMESTAMP(COALESCE(JSON_VALUE(...), 0) / 1000 * 1000)`. 0.4.0 answers them all.
Promise: docs/reference/arrays-and-json.md: arithmetic reads `JSON_VALUE` as a number.
Cause: every remainder of such a column was an error, and every quotient of a choice a double, whatever used it.
Right: the answers of the bare call, and those of longs in a function that takes no double.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import right, right_or_refused
from harness import Cluster, run

A, T = "JSON_VALUE(j, '$.a')", "JSON_VALUE(j, '$.t')"
NAMED = f"(SELECT {A} AS a, {T} AS ms, n, s FROM t)"
AS_IF_BARE = [
    "FLOOR({} / 2)", "FLOOR((0 - {}) / 2)", "CEIL({} / 2)", "ROUND({} / 2)", "ROUND(100 * {} / n, 1)", "CAST({} / 2 AS BIGINT)",
    "CAST(({} / 2) AS BIGINT)", "DIV({}, 2)", "CAST({} / 2 * 2 AS BIGINT)", "CAST({} / 2 AS DOUBLE)", "{} / 2 * 1.5", "AVG({} / 2)",
    "100 * {} / n", "({} + 2) / 2", "COALESCE(n / NULLIF({} + 1, 0), 0)", "SUM({} * 100) / SUM(n)", "n / 2 + {} / 2",
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"j": "json", "n": "long", "s": "string"})
        c.load("t", [{"__time": "2026-01-01", "j": {"a": 3, "t": 1767225600123}, "n": 7, "s": "abc"}])
        for value in AS_IF_BARE:
            bare = c.rows(f"SELECT {value.format(A)} FROM t")
            for end in "", "ORDER BY 1 LIMIT 5":
                right(c, f"SELECT {value.format('a')} FROM {NAMED} {end}", bare)
            right_or_refused(c, f"SELECT MAX(v) FROM (SELECT {value.format('a')} AS v FROM {NAMED})", bare)
        right(c, f"SELECT SAFE_DIVIDE(a, 2), SAFE_DIVIDE(a, 0), n / 2 FROM {NAMED}", [[1.5, None, 3]])
        right(c, f"SELECT FLOOR(a / 2) * 2, COUNT(*) FROM {NAMED} WHERE a / 2 > 1.2 GROUP BY 1", [[2, 1]])
        right(c, f"SELECT CAST(a AS BIGINT) * 100 / n, LEFT(s, a / 2) FROM {NAMED}", [[42, "a"]])
        right(c, f"SELECT TO_TIMESTAMP(ms / 1000) FROM {NAMED}", [["2026-01-01T00:00:00.123Z"]])
        for value, rows in ("ms", NAMED), (f"COALESCE({T}, 0)", "t"):
            for millis in f"{value} / 1000 * 1000", f"1000 * ({value} / 1000)":
                right(c, f"SELECT MILLIS_TO_TIMESTAMP({millis}) FROM {rows}", [["2026-01-01T00:00:00.000Z"]])
        right(c, f"SELECT LEFT(s, COALESCE({A}, 0) / 2) FROM t", [["a"]])


run(main)
