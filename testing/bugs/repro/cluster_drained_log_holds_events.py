#!/usr/bin/env python3
"""`baton node drain` says at once that the log's node "holds nothing, and can be stopped", while it has the only copy of acknowledged events.

Promise: N5, docs/guides/operating.md, "To remove a node, run `baton node drain NAME`, which returns when the node holds nothing."
Cause: `gather` in coordinator/src/status.rs calls a draining node `drained` if it has no segment and no tail, whatever its role. The
log never has either. It also goes on acknowledging appends. Whoever replaces its machine by the guide loses all that ingesters have not read.
Right: the drain of a log is refused, or it ends only when the log takes no appends and all its events are saved.
"""
from _durable import *


def attempt(has_backlog):
    """Replaces the log's machine by the guide. Gives the counted events, and what the drain said."""
    with Cluster(*SMALL, "--ingesters", "1") as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        c.append("t", events(0, 100))
        need(until(lambda: count(c) == 100), "the first events do not count")
        (log,), (ingester,) = c.role("log"), c.role("ingester")
        if has_backlog:
            c.signal(ingester, signal.SIGKILL)
        c.append("t", events(100, 400))
        need(has_backlog or until(lambda: count(c) == 500), "the later events do not count")
        done = c.cli("node", "drain", log["name"], "--wait", "10s", check=False)
        if done.returncode:
            return None
        c.signal(log, signal.SIGTERM)
        need(until(lambda: not c.alive(log)), "the log did not stop")
        c.cli("node", "forget", log["name"])
        c.restart(log, wipe=True)
        c.restart(ingester)
        if until(lambda: partition(c).get("state") == "stopped", 30):
            c.cli("table", "skip", "t", 0, "--yes")
        until(lambda: count(c) == 500, 8)
        return count(c), done.stdout.strip().splitlines()[-1]


def main():
    need((attempt(False) or [500])[0] == 500, "the control lost events")
    if outcome := attempt(True):
        promised(outcome[0] == 500, f"the drain said {outcome[1]!r}, and {outcome[0]} of 500 acknowledged events are left")


run(main)
