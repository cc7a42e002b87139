"""`JOIN ... USING (k)` of two `JSON_VALUE`s loses the pair 7 and 7.0, which `ON a.k = b.k` finds. `NULLIF` tells them apart too.

Promise: docs/reference/arrays-and-json.md: "Two such values are compared as numbers if both are".
Cause: `compare` in crates/sql/src/typing/json_scalars.rs sees neither the keys of `USING` nor `NULLIF`.
Right: the same answers as with `=`.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from harness import Cluster, run

A, B = "JSON_VALUE(j, '$.a')", "JSON_VALUE(j, '$.b')"
JOIN = f"SELECT COUNT(*) FROM (SELECT {A} AS k FROM t) a JOIN (SELECT {B} AS k FROM t) b"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"j": "json"})
        c.load("t", [{"__time": "2026-01-01", "j": it} for it in ({"a": 7, "b": 7.0}, {"a": 8, "b": 8})])
        control(c, f"{JOIN} ON a.k = b.k", [[2]])
        right(c, f"{JOIN} USING (k)", [[2]])
        right(c, f"SELECT COUNT(NULLIF({A}, {B})) FROM t", [[0]])
        right(c, f"SELECT {A} FROM t INTERSECT SELECT {B} FROM t", [["7"], ["8"]])
        right(c, f"SELECT {A} FROM t EXCEPT SELECT {B} FROM t", [])
        right(c, f"SELECT k FROM (SELECT {A} AS k FROM t) a LEFT JOIN (SELECT {B} AS k FROM t) b USING (k)", [["7"], ["8"]])


run(main)
