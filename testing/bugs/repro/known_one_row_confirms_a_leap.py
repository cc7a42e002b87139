#!/usr/bin/env python3
"""While all nodes' clocks are a year ahead, one event that is dated by such a clock makes complete answers leave out saved rows.

A producer on a node's machine is enough, or a row that is dated in the future. All other events may have the true time.

Promise: README 1, "Every saved event counts exactly once in every query that covers its time".
Cause: `RunningClock::is_shown_late` (crates/coordinator/src/retention.rs) lets a single row confirm a leap that this leader has seen itself,
and later rows of the true time do not take that back. Hiding then runs at twice the measured time, until it has hidden every row.
Right: a row counts until it is as old as the retention, or the query is refused. The machine's own time stands for the wrong one.
"""
from _known import *

RETENTION = 50_000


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
            c.append("t", [{"__time": now_ms(), "kind": "stray"}])
            while now_ms() - written < RETENTION:
                for table in tables:
                    c.append(table, [event("new")] * 100)
                (status, reply), control, age = c.sql(query("t")), one(c, query("control")), now_ms() - written
                if status == 200 and reply["complete"] and reply["rows"] == [[0]] and age < RETENTION - 2_000:
                    need(control == [100], "the rows are hidden without that event too")
                    return promised(False, f"100 saved events were hidden after {age} ms of a retention of {RETENTION} ms")
                time.sleep(0.5)


run(main)
