"""An `INSERT` whose version is written with microseconds replaces a newer row, and two keys that differ in those become one row.

Promise: KY1 (docs/guides/changing-rows.md): a version is ranked by its finer digits unless it is inserted in milliseconds, and a key rejects them.
Cause: `INSERT` converts the text to milliseconds in crates/api/src/statements/columns.rs, before the table sees it. The change then counts
as `Rank::is_rounded`, and ties with all of its millisecond.
Right: it does what a load of the same rows does, or is refused.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create
from _sql import control, right
from harness import Cluster, need, run

OLDER, NEWER = "2026-01-01 10:00:00.000100", "2026-01-01 10:00:00.000900"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        def inserts(rows):
            status, reply = c.sql(f"INSERT INTO {rows}")
            need(status in (200, 400), f"an INSERT got {status} {reply}")
            return status == 200

        create(c, "t", {"id": "long", "v": "timestamp", "state": "string"}, key=["id"], version="v", replicas=1)
        for v, state in [(NEWER, "newer"), (OLDER, "older")]:
            c.load("t", [{"id": 1, "v": v, "state": state}])
        control(c, "SELECT state FROM t", [["newer"]])
        inserts(f"t (id, v, state) VALUES (1, '{OLDER}', 'older')")
        right(c, "SELECT state FROM t", [["newer"]])

        create(c, "ticks", {"taken": "timestamp"}, key=["taken"], replicas=1)
        if inserts(f"ticks (taken) VALUES ('{OLDER}'), ('{NEWER}')"):
            right(c, "SELECT COUNT(*) FROM ticks", [[2]])


run(main)
