"""After a row was corrected under the version that a query gave, an older change of that millisecond replaces it.

Promise: KY1 (docs/guides/changing-rows.md): the highest version wins. Without the correction that change loses.
Cause: `Winner::after` in crates/scan/src/winners/mod.rs gives the correction its own nanoseconds, 0, and not those of the row that it ties with.
Right: the corrected row stays, also after a fold.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create, has_saved, status_of
from _sql import control, right
from harness import Cluster, need, run, until


def main():
    with Cluster(*ONE_OF_EACH, "--seal-lag", "1s", "--seal-rows", "1") as c:
        create(c, "t", {"id": "long", "v": "timestamp", "state": "string"}, key=["id"], version="v", replicas=1, source={"partitions": 1})
        c.append("t", [{"id": id, "v": "2026-01-01 10:00:00.123900", "state": "newer"} for id in (1, 2, 3, 4)])
        need(has_saved(c, "t", 4), "the rows were not saved")
        c.rows("INSERT INTO t (id, v, state) SELECT id, v, 'corrected' FROM t WHERE id IN (2, 3)")
        c.append("t", [{"id": id, "v": "2026-01-01 10:00:00.123100", "state": "older"} for id in (1, 2)])
        need(has_saved(c, "t", 6), "the late changes were not saved")
        control(c, "SELECT state FROM t WHERE id = 1", [["newer"]])
        right(c, "SELECT state FROM t WHERE id = 2", [["corrected"]])

        c.cli("table", "delete", "t", "--where", "id = 4", "--yes")
        need(until(lambda: not status_of(c, "t")["masks"], 120), "the deletion was not folded")
        c.append("t", [{"id": id, "v": f"2026-01-01 10:00:00.123{micros}", "state": "late"} for id, micros in [(2, 950), (3, 100)]])
        need(has_saved(c, "t", 8), "the changes after the fold were not saved")
        right(c, "SELECT state FROM t ORDER BY id", [["newer"], ["late"], ["corrected"]])


run(main)
