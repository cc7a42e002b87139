"""Two JSON strings that spell one number differently are neither less, equal nor greater.

Promise: docs/reference/arrays-and-json.md: two JSON_VALUEs are compared as numbers if both are, and otherwise as strings.
Cause: in crates/sql/src/functions/json.rs, `scalar_equality_key` takes 1.10 and 007 for strings, and `number_sort_key` for numbers.
Right: one of the three comparisons holds.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

CONTROL = ('SELECT a < b OR a = b OR a > b FROM (SELECT JSON_VALUE(\'["1.2"]\', \'$[0]\') a, JSON_VALUE(\'["1.1"]\', \'$[0]\') b) t', [[True]])
CASES = [
    ('SELECT a < b OR a = b OR a > b FROM (SELECT JSON_VALUE(\'["1.10"]\', \'$[0]\') a, JSON_VALUE(\'["1.1"]\', \'$[0]\') b) t', [[True]]),
    ('SELECT a < b OR a = b OR a > b FROM (SELECT JSON_VALUE(\'["007"]\', \'$[0]\') a, JSON_VALUE(\'["7"]\', \'$[0]\') b) t', [[True]]),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("e", {"s": "string", "n": "long", "x": "double"})
        rows = [("a", 1, 0.5), ("A", 2, 1.5), ("b", 3, 2.5), ("12", 4, 3.5)]
        c.load("e", [{"__time": f"2026-03-0{n}T10:00:00Z", "s": s, "n": n, "x": x} for s, n, x in rows])
        need(c.rows(CONTROL[0]) == CONTROL[1], "the control failed")
        for query, wanted in CASES:
            status, reply = c.sql(query)
            got = reply["rows"] if status == 200 else reply
            promised(got == wanted, f"{query} gave {got}, not {wanted}")


run(main)
