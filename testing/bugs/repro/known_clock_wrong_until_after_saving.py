#!/usr/bin/env python3
"""A table that was created and filled while the clocks were ahead loses its rows at their next leap, if its retention was shortened in between.

Promise: README 3, "A saved event never disappears".
Cause: the slow hand goes back only if new rows bear the wall clock out, or after an hour (catalog/src/clock.rs). Without either, the
right time looks like a short step back, and the new retention is applied to the wrong time.
Right: the rows stay. The machine's own time stands for the wrong one. --expiry-undo is 5 s and not a day.
"""
from _known import *


def main():
    with tempfile.TemporaryDirectory() as folder:
        offset = f"{folder}/offset"

        def set_clocks(are_right):
            with open(offset + ".new", "w") as out:
                out.write("-365d\n" if are_right else "+0\n")
            os.replace(offset + ".new", offset)
            time.sleep(2)

        set_clocks(False)
        with Cluster(*HASTY, "--expiry-undo", "5s", env=shifted_clock(offset)) as c:
            table = c.create("t", {}, retention="400d")
            c.append("t", [{"__time": now_ms() - 365 * DAY}] * 100)
            need(until(lambda: one(c, "SELECT COUNT(*) FROM t") == [100]), "the events were not saved")
            time.sleep(5)
            set_clocks(True)
            c.cli("table", "update", c.file("t.json", json.dumps({**table, "retention": "30d"})), "--yes")
            time.sleep(10)
            set_clocks(False)
            time.sleep(12)
            set_clocks(True)
            until(lambda: one(c, "SELECT COUNT(*) FROM t") == [100], 15)
            left = c.rows("SELECT COUNT(*) FROM t")[0][0]
            promised(left == 100, f"{left} of 100 saved events are left after the clocks were ahead, right, ahead and right again")


run(main)
