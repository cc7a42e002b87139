"""An older version replaces a newer row, and two keys become one, if the literal or parameter is in a subquery or a `WITH` of the `INSERT`.

Promise: KY1 (docs/guides/changing-rows.md): the highest version wins, "`INSERT` sees finer digits in a text, a literal or a parameter", and a key rejects them.
Cause: `lists` in crates/api/src/statements/syntax.rs finds only the outermost lists, and their items only up to a `*`.
Right: the newer row stays, and the keys stay apart, or the statement is refused.
"""
import datetime

import psycopg
from _drivers_kit import ONE_OF_EACH, session
from _keys_kit import create
from _sql import control, right
from harness import Cluster, run

QUERIES = [
    "VALUES (%s, %s, %s)",
    "SELECT * FROM (VALUES (%s, %s, %s)) AS given (id, v, state)",
    "WITH given (id, v, state) AS (VALUES (%s, %s, %s)) SELECT id, v, state FROM given",
    "WITH other AS (SELECT 1) (SELECT %s, %s, %s FROM other)",
    "VALUES ROW(%s, %s, %s)",
]


def main():
    with Cluster(*ONE_OF_EACH) as c, session() as it:
        def inserts(table, id, micros, state):
            try:
                return it.execute(f"INSERT INTO {table} (id, v, state) {QUERIES[id]}", [id, datetime.datetime(2026, 1, 1, 10, 0, 0, micros, datetime.UTC), state])
            except psycopg.Error:
                return None

        columns = {"id": "long", "v": "timestamp", "state": "string"}
        create(c, "t", columns, key=["id"], version="v", replicas=1)
        create(c, "ticks", columns, key=["id", "v"], replicas=1)
        for id in range(len(QUERIES)):
            check = right if id else control
            if inserts("t", id, 900, "newer") and inserts("t", id, 100, "older"):
                check(c, f"SELECT state FROM t WHERE id = {id}", [["newer"]])
            if inserts("ticks", id, 900, "one") and inserts("ticks", id, 100, "another"):
                check(c, f"SELECT COUNT(*) FROM ticks WHERE id = {id}", [[2]])


run(main)
