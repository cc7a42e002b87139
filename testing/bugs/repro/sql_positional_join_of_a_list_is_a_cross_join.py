#!/usr/bin/env python3
"""`FROM users POSITIONAL JOIN UNNEST(...)`, or `generate_series(...)`, pairs each row with every element, without an error.

Promise: SQ1 (docs/reference/sql.md): syntax that Baton does not have is refused, and not answered in another meaning.
Cause: `JOIN_MODIFIERS` in crates/sql/src/parse/syntax.rs no longer has `POSITIONAL` and `PASTE`, so the word is the table's alias.
The check for a missing `ON` in parse/slips.rs, which is to catch them, leaves out lists and table functions.
Right: the query is refused, or gives four rows as in DuckDB.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import ask, right_or_refused, shop
from harness import Cluster, need, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        shop(c)
        query = "SELECT COUNT(*) FROM users POSITIONAL JOIN {} AS b(x)"
        need(*ask(c, query.format("(VALUES (1), (2), (3), (4))"), [[4]], True))
        for other in ["UNNEST(ARRAY[1, 2, 3, 4])", "generate_series(1, 4)"]:
            right_or_refused(c, query.format(other), [[4]])


run(main)
