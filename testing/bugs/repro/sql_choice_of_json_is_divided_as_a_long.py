"""`COALESCE(JSON_VALUE(j, '$.a'), 0) / 2` of 3 is 1, although `JSON_VALUE(j, '$.a') / 2` is 1.5. So is a `JSON_VALUE` that a subquery names.

Promise: docs/reference/arrays-and-json.md: arithmetic reads `JSON_VALUE` as a number, and fails where it would lose digits.
Cause: `is_json_factor` in crates/sql/src/typing/strings.rs knew only products.
Right: 1.5, or a refusal. A quotient that is whole, or whose type the query names, is given.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right, right_or_refused
from harness import Cluster, run

A = "JSON_VALUE(j, '$.a')"
NAMED = f"(SELECT {A} AS a, s FROM t)"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"j": "json", "s": "string"})
        c.load("t", [{"__time": "2026-01-01", "j": {"a": 3}, "s": "3"}])
        control(c, f"SELECT {A} / 2, s / 2, JSON_VALUE(j, '$.a' RETURNING BIGINT) / 2 FROM t", [[1.5, 1, 1]])
        for value in f"COALESCE({A}, 0)", f"NULLIF({A}, '0')", f"CASE WHEN s > '' THEN {A} ELSE 0 END", f"MAX({A})", f"LATEST({A})":
            right(c, f"SELECT {value} / 2, 6 / {value} FROM t", [[1.5, 2.0]])
        right_or_refused(c, f"SELECT a / 2 FROM {NAMED}", [[1.5]])
        right_or_refused(c, f"SELECT 2 / a FROM {NAMED}", [[2 / 3]])
        right_or_refused(c, f"SELECT COUNT(*) FROM {NAMED} WHERE a / 2 > 1", [[1]])
        right(c, f"SELECT a / 3, CAST(a AS BIGINT) / 2, a / 2.0, s / 2, a / NULLIF(0, 0) FROM {NAMED}", [[1, 1, 1.5, 1, None]])


run(main)
