#!/usr/bin/env python3
"""A restore by the guide repeats a mistaken replacement that had been rolled back, and so removes the saved events.

Promise: docs/guides/catalog.md: repeating the coordinator's `changing rows` lines gives the rows that the table had.
Cause: coordinator/src/change_log.rs writes no line for a rollback, and the guide does not mention rollbacks.
Right: the lines tell that the replacement was rolled back.
"""
import re

from _durable import SMALL, back_up, count, events, sh, stop_all
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        def replace():
            done = c.load("t", events(99, 1), "--replace", "all", "--yes")
            return re.findall(r"at version (\d+)", done.stdout + done.stderr)[-1]

        c.create("t", {"n": "long"}, replicas=1)
        back_up(c)
        c.append("t", events(0, 5))
        need(until(lambda: count(c) == 5), "the events were not saved")
        c.cli("table", "rollback", "t", replace(), "--yes")
        need(count(c) == 5, "the rollback did not work")
        lines = re.findall(r"change=(\w+)(.*)", sh(f"grep -rah --include='*log*' 'changing rows' {c.dir}", check=False))

        stop_all(c)
        sh(f"cd {c.dir}; rm -r c/deep; cp -r backup c/deep")
        c.cli("catalog", "take-over", "--deep-storage", f"{c.dir}/c/deep", "--yes")
        for node in c.nodes:
            if node["role"] != "ingester":
                c.restart(node)
        need(until(lambda: c.cli("table", "hold", "t", check=False).returncode == 0, 60), "the table could not be held")
        c.restart(c.role("ingester")[0])
        version = None
        for change, rest in lines:
            if change == "replacement":
                c.cli("table", "hold", "t", "--at", re.search(r"offsets=(\S+)", rest)[1], "--wait", "60s")
                need(count(c) == 5, "the events were not read again")
                version = replace()
            elif change == "rollback":
                c.cli("table", "rollback", "t", version, "--yes")
        need(version, "the replacement has no line")
        c.cli("table", "hold", "t", "--end")
        promised(until(lambda: count(c) == 5, 5), f"the table had five events, and now has {c.rows('SELECT n FROM t')}")


run(main)
