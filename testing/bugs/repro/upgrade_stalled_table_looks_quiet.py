#!/usr/bin/env python3
"""A table whose ingesters hang looks like a quiet one.

Right: a broker of this release says that it is stale, even while all other nodes still run 0.3.1, and says so of no quiet table.
"""
import datetime
import signal

from _upgrade import V0_3_1, OldCluster
from harness import BINARY, need, now_ms, promised, run, until


def main():
    with OldCluster(V0_3_1) as c:
        def ask(table, **fields):
            return c.sql(f"SELECT COUNT(*) FROM {table}", **fields)[1]

        for table in ("stalled", "quiet"):
            c.create(table, {"n": "long"})
            c.append(table, [{"__time": now_ms()}])
        need(until(lambda: ask("stalled")["rows"] == ask("quiet")["rows"] == [[1]]), "the events did not show")
        c.switch(BINARY, c.role("broker"))
        for node in c.role("ingester"):
            c.signal(node, signal.SIGSTOP)
        c.append("stalled", [{"__time": now_ms()}])
        logged = now_ms()

        stale = until(lambda: ask("stalled").get("stale"))
        promised(stale, "the stalled table is never said to be stale")
        for entry in stale or []:
            promised(datetime.datetime.fromisoformat(entry["fresh_to"]).timestamp() * 1000 < logged, f"it lacks an event of {logged}: {entry}")
        quiet = ask("quiet")
        promised(quiet.get("stale") == [], f"the quiet table gives {quiet}")
        for node in c.role("ingester"):
            c.signal(node, signal.SIGCONT)
        promised(until(lambda: ask("stalled", max_lag_ms=0).get("rows")) == [[2]], "no answer without lag has both events")


run(main)
