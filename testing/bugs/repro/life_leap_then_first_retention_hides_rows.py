#!/usr/bin/env python3
"""After a leap of all clocks, a first retention hides rows early if the table has had a `keep.local`.

Promise: docs/guides/retention.md: hiding "is fast again once all rows that were dated before that time have expired ... so none goes early
even if that clock is wrong", and "A first retention goes by the paced clock too".
Cause: `Doubt::is_over` in coordinator/src/retention.rs takes the longest of `retention`, `keep.raw` and `keep.local`. Rows that have passed
only one of the last two have not expired, yet the paced clock then makes up the whole leap.
Right: the rows count until they are as old as the retention, as in the control, which has no `keep.local`.
"""
from _known import *

WAIT, RETENTION = 340, 375


def main():
    with tempfile.TemporaryDirectory() as folder:
        offset = f"{folder}/offset"

        def set_clocks(by):
            with open(offset + ".new", "w") as out:
                out.write(by + "\n")
            os.replace(offset + ".new", offset)

        set_clocks("-365d")
        with Cluster(*HASTY, env=shifted_clock(offset)) as c:
            old = lambda name: one(c, f"SELECT COUNT(*) FROM {name} WHERE kind = 'old'")
            tables = {"control": c.create("control", {"kind": "string"}, chunk="1s"), "t": c.create("t", {"kind": "string"}, chunk="1s", keep={"local": "5s"})}
            written = now_ms()
            for name in tables:
                c.load(name, [{"__time": written - 365 * DAY, "kind": "old"}] * 100)
            time.sleep(5)
            set_clocks("+0")
            time.sleep(3)
            while now_ms() - written < WAIT * 1000:
                for name in tables:
                    c.append(name, [{"__time": now_ms(), "kind": "new"}] * 10)
                time.sleep(1)
            for name, table in tables.items():
                need(c.call(f"/v1/tables/{name}?confirm=true", {**table, "retention": f"{RETENTION}s"}, method="PUT")[0] == 200, "an update failed")
            until(lambda: old("t") == [0], 10)
            control, rows, age = old("control"), old("t"), (now_ms() - written) // 1000
            need(control == [100] and age < RETENTION - 10, f"the control has {control} rows after {age} s")
            promised(rows != [0], f"100 saved rows are hidden after {age} s of a retention of {RETENTION} s")


run(main)
