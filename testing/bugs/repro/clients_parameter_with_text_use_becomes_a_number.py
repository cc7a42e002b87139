"""A parameter that a `WITH` query names and that meets both a text and a number becomes a number, also beside the text.

A search for `7` by `code = q OR id = q` finds the code `007` too. A search for `abc`, and any value under `q = 'all' OR id = q`, is refused.
Promise: docs/reference/sql.md: parameters mean what their literals mean. 0.4.0 answers all of these rightly.
Cause: `meet_types` in crates/sql/src/typing/parameters.rs does not note a use as text, so any one other use decides in `Distant::complete`.
Right: the answers of the same queries with the value in quotes.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run

NAMED = "WITH p AS (SELECT %s AS q) SELECT "
CASES = [
    ("id FROM t, p WHERE code = q OR id = q", "7"),
    ("id FROM t, p WHERE code = q OR id = q", "abc"),
    ("id FROM t, p WHERE q = 'all' OR id = q", "5"),
    ("id FROM t, p WHERE q = '' OR id = q", ""),
    ("q || '-' || code FROM t, p WHERE id = q", "007"),
    ("id FROM t, p WHERE __time >= q AND STARTS_WITH(CAST(__time AS VARCHAR), q)", "2026-01-01"),
    ("TO_TIMESTAMP(q) FROM p", "2026-01-03 10:00"),
    ("id FROM t, p WHERE id = q OR code LIKE '%%' || q || '%%'", "b"),
    ("id FROM t UNION ALL SELECT q FROM p", "Total"),
    ("id FROM t UNION ALL SELECT q FROM p", ""),
    ("TO_TIMESTAMP(q) FROM p", "1767225600"),
    ("id FROM t, p WHERE __time < TO_TIMESTAMP(q)", "2026-01-03 10:00"),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "code": "string"})
        c.load("t", [{"__time": "2026-01-01T10:00:00Z", "id": id, "code": code} for id, code in [(1, "007"), (5, "abc"), (7, "x")]])
        need(by_psycopg(NAMED + "id FROM t, p WHERE code = q", "007") == [(1,)], "the control failed")
        for rest, value in CASES:
            query = f"{NAMED}{rest} ORDER BY 1"
            wanted, got = by_psycopg(query % f"'{value}'"), by_psycopg(query, value)
            need(isinstance(wanted, list), f"{query} with the literal {value!r} got {wanted}")
            promised(got == wanted, f"{rest} with {value!r} gives {got}, not {wanted}")


run(main)
