#!/usr/bin/env python3
"""If all clocks leap ahead, the producers' included, complete answers leave out the oldest rows before their time.

Promise: README 1, "Every saved event counts exactly once in every query that covers its time".
Cause: the leader (crates/coordinator/src/retention.rs) took a steady flow of rows of the wall clock's time as proof that this clock is
right. Hiding then ran at twice the measured time. In the second run the leap comes while all nodes are down, and as after a boot
nothing has measured that time.
Right: a row counts until it is as old as the retention, or the query is refused. The machine's own time stands for the wrong one.
"""
from _known import *

RETENTION = 100_000


def leap(with_boot):
    with tempfile.TemporaryDirectory() as folder:
        offset = f"{folder}/offset"

        def set_clocks(by):
            with open(offset + ".new", "w") as out:
                out.write(by + "\n")
            os.replace(offset + ".new", offset)

        set_clocks("-365d")
        with Cluster(*HASTY, env=shifted_clock(offset)) as c:
            query = "SELECT COUNT(*) FROM t WHERE kind = 'old'"
            c.create("t", {"kind": "string"}, chunk="1s", retention=f"{RETENTION}ms")
            written = now_ms()
            # A load is stored at once. Appended rows could be handed off after the leap, and would then speak against it.
            c.load("t", [{"__time": written - 365 * DAY, "kind": "old"}] * 100)
            need(until(lambda: one(c, query) == [100]), "the rows were not loaded")
            time.sleep(5)
            for node in c.nodes * with_boot:
                c.signal(node, signal.SIGKILL)
            set_clocks("+0")
            if with_boot:
                for readings in need(glob.glob(f"{c.dir}/**/measured-time", recursive=True), "the coordinators keep no readings"):
                    os.unlink(readings)
                for node in c.nodes:
                    c.restart(node)
                need(until(lambda: one(c, query) == [100]), "the cluster did not come back")
            time.sleep(3)
            while now_ms() - written < RETENTION:
                c.append("t", [{"__time": now_ms(), "kind": "new"}] * 100)
                (status, reply), age = c.sql(query), now_ms() - written
                if status == 200 and reply["complete"] and reply["rows"] == [[0]]:
                    # The paced clock may always be 1% fast.
                    return promised(age >= RETENTION - 2_000, f"100 saved rows were hidden after {age} ms of a retention of {RETENTION} ms")
                time.sleep(0.5)


def main():
    leap(with_boot=False)
    leap(with_boot=True)


run(main)
