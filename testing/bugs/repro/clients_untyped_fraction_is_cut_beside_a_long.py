"""`SUM(cents * CASE WHEN reduced THEN $1 ELSE $2 END)` with 0.25 and 0.5 is 0 if the driver sends numbers without a type, as node-postgres does.

So it is with `WITH p AS (SELECT $1 AS rate)`, a `VALUES` list of rates, `COALESCE($1, $2)` and `(SELECT $1)`. PostgreSQL refuses all of these.
Promise: docs/reference/sql.md: parameters "mean what that literal means", and beside a long "a literal keeps its fraction".
Cause: `infer` in crates/sql/src/typing/parameters.rs leaves them text. `keep_fraction` in typing/literals.rs knows only a literal that is the
operand itself, so these are read like a column of strings, whose fraction is cut off.
Right: the literals' answer, or a refusal.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run

CASES = [
    ("SELECT SUM(cents * CASE WHEN reduced THEN %s ELSE %s END) FROM sales", [0.25, 0.5], 125),
    ("WITH p AS (SELECT %s AS rate) SELECT SUM(cents * rate) FROM sales, p", [1.5], 450),
    ("SELECT SUM(cents * rate) FROM sales JOIN (VALUES (TRUE, %s), (FALSE, %s)) AS r(reduced, rate) USING (reduced)", [1.25, 0.5], 225),
    ("SELECT SUM(cents * COALESCE(%s, %s)) FROM sales", [0.5, 1.0], 150),
    ("SELECT SUM(cents * (SELECT %s)) FROM sales", [0.5], 150),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("sales", {"cents": "long", "reduced": "boolean"})
        c.load("sales", [{"__time": "2026-01-01", "cents": 100, "reduced": True}, {"__time": "2026-01-01", "cents": 200, "reduced": False}])
        for query, numbers, wanted in CASES:
            need(by_psycopg(query % tuple(numbers)) == by_psycopg(query, *numbers) == [(wanted,)], f"a control failed: {query}")
            # psycopg sends a string as node-postgres sends a number: as text without a type.
            given = by_psycopg(query, *map(str, numbers))
            promised(isinstance(given, str) or given == [(wanted,)], f"{query} with {numbers} gave {given}, not {wanted}")
        for query, numbers, wanted in CASES[0], CASES[3]:
            quoted = query % tuple(f"'{it}'" for it in numbers)
            given = by_psycopg(quoted)
            promised(given == [(wanted,)], f"{quoted} gave {given}, not {wanted}")


run(main)
