"""`JSON_VALUE(ext, '$.tmax') > $1` compares as text if the driver sends its number without a type, as node-postgres always does.

The reference's first example, with 100 as a parameter, then takes 20 and 90 for greater. `BETWEEN $1 AND $2` of 50 and 200 finds nothing.
Promise: docs/reference/sql.md: parameters "mean what that literal means"; arrays-and-json.md: "comparisons read [it] as a number".
Cause: `infer` in crates/sql/src/typing/parameters.rs makes the parameter text, and `compare` in typing/json_scalars.rs needs JSON on both sides.
Right: the literal's answer, or a refusal.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("bids", {"ext": "json"})
        c.load("bids", [{"__time": "2026-01-01", "ext": {"tmax": it}} for it in (20, 90, 120, 1000)])
        for condition, numbers, wanted in [("> %s", [100], 2), ("BETWEEN %s AND %s", [50, 200], 2)]:
            query = f"SELECT COUNT(*) FROM bids WHERE JSON_VALUE(ext, '$.tmax') {condition}"
            need(by_psycopg(query % tuple(numbers)) == by_psycopg(query, *numbers) == [(wanted,)], f"a control failed: {query}")
            # psycopg sends a string as node-postgres sends a number: as text without a type.
            given = by_psycopg(query, *map(str, numbers))
            promised(isinstance(given, str) or given == [(wanted,)], f"{query} with {numbers} gave {given}, not {wanted}")


run(main)
