#!/usr/bin/env python3
"""`LEAST(GREATEST(JSON_VALUE(j, '$.a'), 0), 50)` makes 50 of 9 and leaves 200 as it is.

Promise: docs/reference/arrays-and-json.md: results of `JSON_VALUE` are compared as numbers if both are, also in `GREATEST` and `LEAST`.
Cause: `compare` in crates/sql/src/typing/json_scalars.rs wraps the inner call in `json_scalar_of_sort_key`, whose result is a plain
string and no JSON scalar. So a further `LEAST`, or a comparison with another `JSON_VALUE`, goes by the text.
Right: the numbers are compared, or the query is refused.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, run

A, B = "JSON_VALUE(j, '$.a')", "JSON_VALUE(j, '$.b')"


def clamped(value):
    return f"SELECT id, CAST(LEAST({value}, 50) AS BIGINT) FROM t"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "j": "json"})
        c.load("t", [{"__time": "2026-01-01", "id": n, "j": {"a": a, "b": b}} for n, a, b in [(1, 9, 100), (2, 200, 30)]])
        control(c, clamped(A), [[1, 9], [2, 50]])
        control(c, f"SELECT id FROM t WHERE {A} > {B}", [[2]])
        right_or_refused(c, clamped(f"GREATEST({A}, 0)"), [[1, 9], [2, 50]])
        right_or_refused(c, f"SELECT id FROM t WHERE GREATEST({A}, {B}) > {B}", [[2]])


run(main)
