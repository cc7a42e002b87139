"""`tags = ARRAY[$1]`, `COALESCE(tags, ARRAY[$1])` and `CASE ... THEN ARRAY[$1] ELSE tags END` are refused for a parameter without a type. 0.4.0 answered.

Promise: docs/reference/sql.md: parameters "may stand wherever a literal may"; and what 0.4.0 answered is still answered.
Cause: `take_type_among` in crates/sql/src/typing/parameters.rs takes an array's elements for choices, so `$1` gets the type of the whole array.
Right: the literal's answer.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"tags": "string[]"})
        c.load("t", [{"__time": "2026-01-01", "tags": it} for it in (["a"], None)])
        for tags in ("COALESCE(tags, ARRAY[%s])", "CASE WHEN tags IS NULL THEN ARRAY[%s] ELSE tags END"):
            query = f"SELECT tag FROM t, UNNEST({tags}) AS u(tag) ORDER BY 1"
            need(by_psycopg(query % "'none'") == [("a",), ("none",)], f"the control failed: {query}")
            given = by_psycopg(query, "none")
            promised(given == [("a",), ("none",)], f"{query} gave {given}")
        given = by_psycopg("SELECT COUNT(*) FROM t WHERE tags = ARRAY[%s]", "a")
        promised(given == [(1,)], f"tags = ARRAY[$1] gave {given}")


run(main)
