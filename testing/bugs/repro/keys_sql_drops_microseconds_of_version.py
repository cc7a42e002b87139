"""An older version wins if its microseconds pass through SQL: in a `TIMESTAMP` literal or a cast of an `INSERT`, or in an `as` that parses a text.

A load's correction is lost if its version has fewer than three digits in its fraction, as the PostgreSQL port writes them.
Promise: KY1 (docs/guides/changing-rows.md): the highest version wins, and a row can be corrected under the version that a query gave.
Cause: SQL's timestamps have only milliseconds.
Right: the newer row stays, whichever comes first, and the correction counts.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create, has_saved
from _sql import right
from harness import Cluster, need, promised, run

OLDER, MIDDLE, NEWER = (f"2026-01-01 10:00:00.000{digit}00" for digit in "159")
WRITTEN = ["TIMESTAMP '{}'", "'{}'::timestamp", "CAST('{}' AS TIMESTAMP)", "'{}+00'::timestamptz"]
QUERIES = ["VALUES ({}, {}, '{}'), (-1, TIMESTAMP '2026-01-01', 'other')", "SELECT {} AS k, {} AS v, '{}' AS s"]
PARSED = ["CAST(w AS TIMESTAMP)", "TRY_CAST(w AS TIMESTAMP)", "TIME_PARSE(w)", "TIME_PARSE(w, 'yyyy-MM-dd HH:mm:ss.SSSSSS')"]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        columns = {"id": "long", "v": "timestamp", "state": "string"}
        create(c, "t", columns, key=["id"], version="v", replicas=1)
        create(c, "ticks", columns, key=["v"], replicas=1)
        for id, (written, query) in enumerate((written, query) for written in WRITTEN for query in QUERIES):
            for v, state in (MIDDLE, "middle"), (NEWER, "newer"), (OLDER, "older"):
                rows = "(id, v, state) " + query.format(id, written.format(v), state)
                c.rows(f"INSERT INTO t {rows}")
            right(c, f"SELECT state FROM t WHERE id = {id}", [["newer"]])
            promised(c.sql(f"INSERT INTO ticks {rows}")[0] == 400, f"a key took the microseconds of {rows}")
        c.load("t", [{"id": 0, "v": "2026-01-01 10:00:00+00", "state": "corrected"}])
        right(c, "SELECT state FROM t WHERE id = 0", [["corrected"]])

        for number, parsed in enumerate(PARSED):
            name, computed = f"parsed{number}", {"w": {"type": "string", "as": "COALESCE(w, '')"} if number else "string", **columns, "v": {"type": "timestamp", "as": parsed}}
            create(c, name, computed, key=["id"], version="v", replicas=1, source={"partitions": 1})
            c.append(name, [{"id": 1, "w": NEWER, "state": "newer"}, {"id": 1, "w": OLDER, "state": "older"}])
            need(has_saved(c, name, 2), "the changes were not saved")
            right(c, f"SELECT state FROM {name}", [["newer"]])


run(main)
