"""`GREATEST(JSON_VALUE(j, '$.a'), 0)` is text once it passes a `WITH`, `COALESCE`, `CASE` or `MAX`: `LEAST(it, 50)` makes 50 of 9, and 200 of 200.

Promise: docs/reference/arrays-and-json.md: results of `JSON_VALUE` are compared as numbers if both are, also in `GREATEST` and `LEAST`,
and arithmetic on them fails where it would lose digits.
Cause: `compare` in crates/sql/src/typing/json_scalars.rs knows `json_scalar_of_sort_key` only as a direct operand. `Scope::subtype` in
subtypes.rs calls it `Other`, so nothing that carries subtypes on does. A division by 2 truncates for the same reason.
Right: the numbers are compared, or the query is refused.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, run

A, B = "JSON_VALUE(j, '$.a')", "JSON_VALUE(j, '$.b')"


def cases(value):
    yield f"WITH w AS (SELECT id, {value} AS v FROM t) SELECT id, CAST(LEAST(v, 50) AS BIGINT) FROM w", [[1, 9], [2, 50]]
    yield f"SELECT id, CAST(LEAST(COALESCE({value}, 0), 50) AS BIGINT) FROM t", [[1, 9], [2, 50]]
    yield f"SELECT id FROM (SELECT id, {value} AS a, {B} AS b FROM t) w WHERE a > b", [[2]]
    yield f"SELECT id FROM t GROUP BY id HAVING MAX({value}) > MAX({B})", [[2]]
    yield f"SELECT id, {value} / 2 FROM t", [[1, 4.5], [2, 100.0]]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "j": "json"})
        c.load("t", [{"__time": "2026-01-01", "id": n, "j": {"a": a, "b": b}} for n, a, b in [(1, 9, 100), (2, 200, 30)]])
        for case in cases(A):
            control(c, *case)
        for case in cases(f"GREATEST({A}, 0)"):
            right_or_refused(c, *case)


run(main)
