#!/usr/bin/env python3
"""If a table gets its first retention while all clocks are ahead, new events are saved but left out of answers that are marked complete.

Promise: README 1, "Every saved event counts exactly once in every query that covers its time", which binds over the exception X5 of
../PROMISES.md. docs/guides/retention.md admits this.
Cause, by that guide: a first retention hides rows by the wall clock, although the table's paced clock is far behind it.
Right: the events count, or the update or the query is refused. The machine's own time stands for the wrong one.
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

        def append(kind):
            c.append("t", [{"__time": now_ms() - 365 * DAY, "kind": kind}] * 100)

        set_clocks(True)
        with Cluster(*HASTY, env=shifted_clock(offset)) as c:
            table = c.create("t", {"kind": "string"})
            append("old")
            need(until(lambda: one(c, "SELECT COUNT(*) FROM t") == [100]), "the events were not saved")
            set_clocks(False)
            if c.cli("table", "update", c.file("t.json", json.dumps({**table, "retention": "30d"})), "--yes", check=False).returncode == 1:
                return
            append("new")
            query = "SELECT COUNT(*) FROM t WHERE kind = 'new'"

            def answer_with_all_events():
                status, reply = c.sql(query)
                return (status != 200 or sum(reply["as_of"]["offsets"]["t"].values()) == 200) and (status, reply)

            status, reply = need(until(answer_with_all_events), "the new events were not saved")
            set_clocks(True)
            need(until(lambda: one(c, query) == [100]), "the new events do not count when the clocks are right")
            if status == 200 and reply["complete"]:
                promised(reply["rows"] == [[100]], f"a complete answer counted {reply['rows'][0][0]} of 100 saved events that were seconds old")


run(main)
