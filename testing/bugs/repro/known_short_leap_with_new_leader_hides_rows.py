#!/usr/bin/env python3
"""If all clocks leap ahead by less than a day while no coordinator leads, the oldest rows are hidden before their time.

Promise: README 1, "Every saved event counts exactly once in every query that covers its time".
Cause: the new leader takes the leap for an outage, and hides rows at twice the measured time until it has caught up.
Right: a row counts until it is as old as the retention, or the query is refused.
"""
from _known import *

RETENTION = 50_000


def main():
    with tempfile.TemporaryDirectory() as folder:
        offset = f"{folder}/offset"

        def set_clocks(ahead):
            with open(offset + ".new", "w") as out:
                out.write(ahead + "\n")
            os.replace(offset + ".new", offset)

        set_clocks("+0")
        with Cluster(*HASTY, env=shifted_clock(offset)) as c:
            c.create("t", {"kind": "string"}, chunk="1s", retention=f"{RETENTION}ms")
            written = now_ms()
            c.load("t", [{"__time": written, "kind": "a"}])
            need(until(lambda: one(c, "SELECT COUNT(*) FROM t") == [1]), "the row was not loaded")
            for node in c.nodes:
                c.signal(node, signal.SIGKILL)
            set_clocks("+2h")
            for node in c.nodes:
                c.restart(node)
            need(until(lambda: one(c, "SELECT COUNT(*) FROM t") == [1]), "the cluster did not come back")
            while now_ms() - written < RETENTION:
                status, reply = c.sql("SELECT COUNT(*) FROM t")
                age = now_ms() - written
                is_hidden = status == 200 and reply["complete"] and reply["rows"] == [[0]]
                if is_hidden:
                    return promised(age >= RETENTION, f"a row was hidden after {age} ms of a retention of {RETENTION} ms")
                time.sleep(0.5)


run(main)
