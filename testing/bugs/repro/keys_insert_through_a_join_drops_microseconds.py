"""An older version replaces a newer row of its millisecond, if the `INSERT` takes its literal through a join or two subqueries.

Promise: KY1 (docs/guides/changing-rows.md): the highest version wins.
Cause: SQL's timestamps have only milliseconds, and crates/api/src/statements/fine_times.rs traces the finer digits through one source only.
Right: the newer row stays.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create
from _sql import control, right
from harness import Cluster, run

QUERIES = [
    "SELECT id, v, state FROM (VALUES #) AS given (id, v, state)",
    "SELECT id, v, state FROM (VALUES #) AS given (id, v, state), (VALUES (1)) AS other (n)",
    "SELECT * FROM (SELECT * FROM (VALUES #) AS given) AS again",
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        create(c, "t", {"id": "long", "v": "timestamp", "state": "string"}, key=["id"], version="v", replicas=1)
        for id, query in enumerate(QUERIES):
            for micros, state in (900, "newer"), (100, "older"):
                c.rows("INSERT INTO t (id, v, state) " + query.replace("#", f"({id}, TIMESTAMP '2026-01-01 10:00:00.123{micros}', '{state}')"))
            (right if id else control)(c, f"SELECT state FROM t WHERE id = {id}", [["newer"]])


run(main)
