#!/usr/bin/env python3
"""After a restore, a built-in partition that was added since the backup never reaches a hold, if its table has `dedupe`.

Promise: docs/guides/catalog.md: a hold "returns when the table has been read up to there".
Cause: it waits for its parent's ids, which the parent handed on only at the log's present end, beyond the hold.
Right: the deletion is repeated between the same events, and each id counts once.
"""
import re
from pathlib import Path

from _durable import SMALL, back_up, count, events, restore, status_of, stop_all
from _life import update
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h", "--checkpoint-interval", "200ms") as c:
        spec = c.create("t", {"n": "long"}, replicas=1, source={"partitions": 1}, dedupe={"by": ["n"], "within": "1h"})
        sent, rows = events(0, 400), lambda: c.rows("SELECT n, COUNT(*) FROM t GROUP BY 1 ORDER BY 1")

        def send(ids, expected):
            c.append("t", sent[:ids], partition=None)
            need(until(lambda: count(c) == expected and status_of(c)["lag"] == 0), f"{count(c)} events count, not {expected}")

        back_up(c)
        send(100, 100)
        c.cli("table", "delete", "t", "--where", "n % 10 = 0", "--yes")
        send(200, 190)
        update(c, spec, source={"partitions": 4})
        send(300, 290)
        c.cli("table", "delete", "t", "--where", "n % 10 = 1", "--yes")
        send(400, 360)
        had, log, ingesters = rows(), Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: len(status_of(c).get("partitions", [])) == 4, 60), "the restore failed")
        c.cli("table", "hold", "t")
        for node in ingesters:
            c.restart(node)
        for digit, at in enumerate(re.findall(r"changing rows table=t change=deletion \S+ offsets=(\S+)", log)):
            if c.cli("table", "hold", "t", "--at", at, "--wait", "30s", check=False).returncode != 0:
                return promised(False, f"the hold at {at} was not reached: {[it.get('reason') for it in status_of(c)['partitions']]}")
            c.cli("table", "delete", "t", "--where", f"n % 10 = {digit}", "--yes")
        c.cli("table", "hold", "t", "--end")
        promised(until(lambda: status_of(c)["lag"] == 0 and rows() == had), f"{count(c)} events count, and {len(had)} did")


run(main)
