"""A valid `INSERT` into a table with a timestamp as its version is refused with a syntax error, if that version has microseconds.

Promise: what 0.4.0 took still works. The same statements work with a version in milliseconds.
Cause: `FineTimes::carry` in crates/api/src/statements/fine_times.rs adds a column to the lists that `lists` in syntax.rs finds. That misses
a branch of a `UNION` if only some are in brackets, and misplaces the end of a list at `AS group`, `OFFSET` and `FETCH`.
Right: each is taken.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create
from harness import Cluster, need, promised, run

QUERIES = [
    "SELECT 1, #, 'a' UNION ALL (SELECT id, v, state FROM t ORDER BY id LIMIT 1)",
    "(SELECT 2, #, 'a') UNION ALL SELECT 3, #, 'b'",
    "SELECT 4, #, 'a' AS group",
    "SELECT 6, #, 'a' FETCH FIRST 1 ROWS ONLY",
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        create(c, "t", {"id": "long", "v": "timestamp", "state": "string"}, key=["id"], version="v", replicas=1)
        for check, digits in (need, "123"), (promised, "123456"):
            for query in QUERIES:
                status, reply = c.sql("INSERT INTO t (id, v, state) " + query.replace("#", f"TIMESTAMP '2026-01-01 10:00:00.{digits}'"))
                check(status == 200, f"{query} with .{digits} got {status} {reply.get('message')}")


run(main)
