#!/usr/bin/env python3
"""After a restore by the guide, erased rows are back and their deletion cannot be repeated, if `keep.raw` has closed their day since.

Promise: BK3 (docs/guides/catalog.md): each logged change can be repeated at its place. The guide warns only of `retention`.
Cause: a held table closes days by today's date, before the changes that came earlier have been repeated. With `--forget`, which the refusal advises,
rolled-up rows go on counting.
Right: the deletion is repeated, as in the control, whose day is still open.
"""
import re
import time
from pathlib import Path

from _durable import SMALL, back_up, count, restore, stop_all
from _life import TODAY
from harness import DAY, Cluster, need, promised, run, until

START = TODAY - 3 * DAY
SEALING = "--checkpoint-interval", "200ms", "--seal-lag", "1s", "--seal-rows", "1"


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h", *SEALING) as c:
        back_up(c)
        closes = time.time() + 15
        tables = {"control": "30d", "t": f"{int(closes - (START + DAY) / 1000)}s"}
        erase = lambda table: c.cli("table", "delete", table, "--where", "u = 7", "--yes", check=False)
        for table, raw in tables.items():
            summaries = [{"by": ["k"], "aggregates": ["COUNT(*)"]}]
            c.create(table, {"k": "string", "u": "long"}, replicas=1, source={"partitions": 1}, keep={"raw": raw}, summaries=summaries)
            c.append(table, [{"__time": START, "k": "a", "u": u} for u in range(10)])
            need(until(lambda table=table: count(c, table) == 10), "the events were not saved")
            need(erase(table).returncode == 0 and count(c, table) == 9, "the first deletion failed")
        time.sleep(max(0, closes + 2 - time.time()))
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: c.call("/v1/status")[0] == 200, 60), "the restore failed")
        for identity, file in re.findall(r"change=creation \S+ identity=(\S+) file=(.*)", log):
            c.cli("table", "create", "-", "--identity", identity, stdin=file)
        for table in tables:
            c.cli("table", "hold", table)
        for node in ingesters:
            c.restart(node)
        for table, at in re.findall(r"changing rows table=(\w+) change=deletion \S+ offsets=(\d+)", log):
            c.cli("table", "hold", table, "--at", at, "--wait", "60s")
            time.sleep(12 if table == "t" else 0)  # The table closes the day at one of its next ticks.
            said = erase(table).stderr.strip()
            c.cli("table", "hold", table, "--end")
            (promised if table == "t" else need)(count(c, table) == 9, f"{count(c, table)} rows count, and 9 did: {said}")


run(main)
