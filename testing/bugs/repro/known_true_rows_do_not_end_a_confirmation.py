#!/usr/bin/env python3
"""While all nodes' clocks are ahead, one busy producer with such a clock hides saved rows early, although rows of the true time keep coming.

Promise: README 1, and docs/guides/retention.md: hiding is fast only "while the table keeps getting rows whose time is within two
minutes of the wall clock, and none within two minutes of the measured time".
Cause: `RunningClock::confirmation_at` in coordinator/src/retention.rs forgets a row of the measured time at the next look, half a second
later. The next stray row starts a new confirmation, which holds at once. So only a true row in nearly every look stops the hurry.
Right: a row counts until it is as old as the retention, as in the control, which has no stray rows. The machine's time stands for the wrong one.
"""
from _known import *

RETENTION, TRUE_ROWS_EVERY = 50_000, 5_000


def main():
    with tempfile.TemporaryDirectory() as folder:
        offset = f"{folder}/offset"

        def set_clocks(by):
            with open(offset + ".new", "w") as out:
                out.write(by + "\n")
            os.replace(offset + ".new", offset)

        set_clocks("-365d")
        with Cluster(*HASTY, env=shifted_clock(offset)) as c:
            tables = ["control", "t"]
            event = lambda kind: {"__time": now_ms() - 365 * DAY, "kind": kind}
            query = lambda table: f"SELECT COUNT(*) FROM {table} WHERE kind = 'old'"
            for table in tables:
                c.create(table, {"kind": "string"}, chunk="1s", retention=f"{RETENTION}ms")
            written = now_ms()
            for table in tables:
                c.append(table, [event("old")] * 100)
            need(until(lambda: all(one(c, query(table)) == [100] for table in tables)), "the events were not saved")
            time.sleep(2)
            set_clocks("+0")
            time.sleep(3)
            last_true = 0
            while now_ms() - written < RETENTION:
                if now_ms() - last_true >= TRUE_ROWS_EVERY:
                    last_true = now_ms()
                    for table in tables:
                        c.append(table, [event("new")] * 100)
                c.append("t", [{"__time": now_ms(), "kind": "stray"}], 1)
                (status, reply), control, age = c.sql(query("t")), one(c, query("control")), now_ms() - written
                if status == 200 and reply["complete"] and reply["rows"] == [[0]] and age < RETENTION - 2_000:
                    need(control == [100], "the rows are hidden without the stray events too")
                    return promised(False, f"100 saved events were hidden after {age} ms of a retention of {RETENTION} ms")
                time.sleep(0.5)


run(main)
