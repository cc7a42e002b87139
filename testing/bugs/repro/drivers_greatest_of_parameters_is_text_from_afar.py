"""`id + GREATEST($1, $2)` with the untyped values 2 and 10 adds 2. So it is inside functions, and through subqueries, `VALUES` and `UNION`.

Promise: README: never silently wrong. docs/reference/sql.md: parameters mean what their literals mean. PostgreSQL refuses these statements.
Cause: crates/sql/src/typing/parameters.rs typed a parameter only by a value directly beside it. Its text was converted after the choice.
Right: the answers of the same queries with the literals 2 and 10.
"""
from _drivers_kit import ONE_OF_EACH, by_asyncpg, by_psycopg
from harness import Cluster, need, promised, run

NUMBERS = [
    "id + GREATEST(%s, %s) FROM t",
    "x * LEAST(%s, %s) FROM t",
    "SUM(id * GREATEST(%s, %s)) FROM t",
    "ABS(GREATEST(%s, %s))",
    "POWER(LEAST(%s, %s), 2)",
    "MOD(23, GREATEST(%s, %s))",
    "LEFT('abcdefghijklm', GREATEST(%s, %s))",
    "TO_TIMESTAMP(GREATEST(%s, %s))",
    "id * (SELECT GREATEST(%s, %s)) FROM t",
    "id FROM t WHERE id > (SELECT GREATEST(%s, %s))",
    "id FROM t WHERE id > ALL (SELECT GREATEST(%s, %s))",
    "id FROM t WHERE id IN (SELECT GREATEST(%s, %s) * 2)",
    "id FROM t WHERE (id, 1) > (GREATEST(%s, %s), 1)",
    "id FROM t WHERE id > GREATEST(%s, %s, '3')",
    "id FROM t WHERE EXISTS (SELECT 1 FROM (SELECT GREATEST(%s, %s) AS g) z WHERE g < t.id)",
    "id FROM t, (SELECT %s AS a, %s AS b) z WHERE id > GREATEST(a, b)",
    "id FROM t WHERE id > (SELECT MAX(v) FROM (VALUES (%s), (%s)) z(v))",
    "id FROM t WHERE id > (SELECT MAX(v) FROM (SELECT %s AS v UNION ALL SELECT %s) z)",
    "id FROM t WHERE id > (SELECT MAX(v) FROM UNNEST(ARRAY[%s, %s]) z(v))",
    "id FROM t WHERE id > ALL (SELECT v FROM UNNEST(ARRAY[%s, %s]) z(v))",
    "ARRAY_CONCAT(ARRAY[id], ARRAY[%s, %s]) FROM t",
    "ARRAY_APPEND(ARRAY_APPEND(ARRAY[id], %s), %s) FROM t",
    "MAX(id) FROM (SELECT id FROM t WHERE id = 5 UNION ALL SELECT %s UNION ALL SELECT %s) z",
]
TEXTS = ["GREATEST(%s, %s)", "s || GREATEST(%s, %s) FROM t", "id FROM t WHERE s = (SELECT MAX(v) FROM (VALUES (%s), (%s)) z(v))"]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "x": "double", "s": "string"})
        c.load("t", [{"__time": "2026-01-01", "id": it, "x": 0.5, "s": "2"} for it in (1, 5, 20)])
        cases = [(it, ("2", "10"), ("2", "10")) for it in NUMBERS] + [(it, ("2", "10"), ("'2'", "'10'")) for it in TEXTS]
        for rest, values, literals in [*cases, ("id * COALESCE(%s, %s) FROM t", ("0.5", "1"), ("0.5", "1"))]:
            query = f"SELECT {rest} ORDER BY 1"
            wanted, got = by_psycopg(query % literals), by_psycopg(query, *values)
            need(isinstance(wanted, list), f"{query % literals} got {wanted}")
            promised(got == wanted, f"{query} with {values} gives {got}, not {wanted}")
        got = by_asyncpg("SELECT id + GREATEST($1, $2) FROM t WHERE id = 1", 2, 10)
        promised(got == [(11,)], f"asyncpg got {got}")
        got = by_psycopg("SELECT id FROM t WHERE id > ANY(ARRAY[%s, %s])", "2", "10")
        promised("UNNEST(a)" in got, f"a comparison that takes no array must say what to write, but got {got}")


run(main)
