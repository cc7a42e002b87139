#!/usr/bin/env python3
"""Small silent differences: `~` misses a match across a line break, `n NOTNULL` gives n, and a cast to an array neither rounds nor fails.

Promise: README, never silently wrong. docs/reference/sql.md: "PostgreSQL's `~`, `~*`, `!~` and `!~*` work too", "All other syntax is refused
by name", "`CAST` fails on a value that does not fit", and "A cast to `DECIMAL(10, 2)` rounds to two places".
Causes, under crates/sql/src/:
- rewrite.rs, `regexp_operator`, passes the pattern on without `(?s)`. In PostgreSQL a dot matches a line break.
- parse.rs: the dialect knows no `ISNULL` and `NOTNULL`, so in a select list they are taken for aliases.
- functions/array.rs, `convert`, makes null of what does not fit, and nested/syntax.rs, `cast`, keeps only the type of the elements.
Right: the answers of the controls, or refusals.
"""
from harness import *

CASES = [  # The query, its control, and the right answer. None stands for a refusal.
    ("COUNT(*) FROM t WHERE s ~ 'ERROR.*timeout'", "COUNT(*) FROM t WHERE s LIKE '%ERROR%timeout%'", 1),
    ("COUNT(*) FROM t WHERE s !~* 'error.*timeout'", "COUNT(*) FROM t WHERE s NOT ILIKE '%error%timeout%'", 0),
    ("n NOTNULL FROM t", "n IS NOT NULL FROM t", True),
    ("n ISNULL FROM t", "n IS NULL FROM t", False),
    ("CAST(ARRAY[1.256] AS DECIMAL(10, 2) ARRAY)", "ARRAY[CAST(1.256 AS DECIMAL(10, 2))]", [1.26]),
    ("CAST(ARRAY[s] AS BIGINT ARRAY) FROM t", "ARRAY[CAST(s AS BIGINT)] FROM t", None),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "s": "string"})
        c.load("t", [{"__time": "2024-03-01", "n": 7, "s": "ERROR in job\ncaused by a timeout"}])

        def value(query):
            status, reply = c.sql("SELECT " + query)
            need(status in (200, 400), f"{query} got {status} {reply}")
            return reply["rows"][0][0] if status == 200 else None

        for query, control, right in CASES:
            need(value(control) == right, f"the control {control} is wrong")
            given = value(query)
            promised(given in (None, right), f"SELECT {query} gave {given}, not {'a refusal' if right is None else right}")


run(main)
