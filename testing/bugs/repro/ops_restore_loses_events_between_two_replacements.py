#!/usr/bin/env python3
"""A restore by the guide cannot repeat a replacement during which one of another day ended, and so loses the events that it had spared.

Promise: BK3 (docs/guides/catalog.md). The guide keeps a replacement's place by a load that is begun with {"replace": "all"}.
Cause: that load overlaps the inner replacement, whose commit so ends it. The hold at the outer one's offsets is then refused
(`replacements_begun_at_hold` in catalog/src/hold.rs), and where the table is now, the repeat removes saved events.
Right: the guide's steps give the rows that there were, as in the control, whose inner change is a plain load.
"""
import json
import re
import signal
from pathlib import Path

from _durable import SMALL, back_up, restore, status_of, stop_all
from _life import TODAY, between
from harness import BINARY, DAY, Cluster, need, promised, run, until

FIRST, SECOND = TODAY - 3 * DAY, TODAY - 2 * DAY
OUTER = between(FIRST, SECOND)
INNER = {"control": [], "t": ["--replace", between(SECOND, SECOND + DAY)]}


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h", "--checkpoint-interval", "200ms") as c:
        rows = lambda table: c.rows(f"SELECT origin, COUNT(*) FROM {table} GROUP BY 1 ORDER BY 1")
        large = c.file("large.ndjson", (json.dumps({"__time": FIRST, "origin": "outer"}) + "\n") * 400_000)
        outer = lambda table: ["load", table, large, "--replace", OUTER, "--holds", "events"]
        inner = lambda table: c.load(table, [{"__time": SECOND, "origin": "inner"}], *INNER[table])
        for table in INNER:
            c.create(table, {"origin": "string"}, replicas=1, source={"partitions": 1})
        back_up(c)
        for table in INNER:
            load = c.spawn([BINARY, *outer(table), "--url", c.url])
            need(until(lambda table=table: status_of(c, table)["loads"], 30, 0.005), "the replacement did not begin")
            load.send_signal(signal.SIGSTOP)  # It stands for a load that takes some seconds.
            c.append(table, [{"__time": FIRST, "origin": "stream"}])
            need(until(lambda table=table: ["stream", 1] in rows(table)), "the event was not saved")
            inner(table)
            load.send_signal(signal.SIGCONT)
            need(load.wait() == 0, "the replacement failed")
        before = {table: rows(table) for table in INNER}
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c), 60), "the restore failed")
        for table in INNER:
            c.cli("table", "hold", table)
        for node in ingesters:
            c.restart(node)
        says_all = '`{"replace": "all"}`. Repeat those' in Path("docs/guides/catalog.md").read_text()
        for table, had in before.items():
            inner_at, outer_at = re.findall(rf"changing rows table={table} change=\w+ \S+ offsets=(\d+)", log)
            c.cli("table", "hold", table, "--at", outer_at, "--wait", "60s")
            status, begun = c.call(f"/v1/tables/{table}/loads", {"replace": "all" if says_all else OUTER})
            need(status == 200, f"beginning a load got {status} {begun}")
            c.cli("table", "hold", table, "--at", inner_at, "--wait", "60s")
            inner(table)
            refusal = c.cli("table", "hold", table, "--at", outer_at, check=False).stderr.strip()
            c.cli(*outer(table))
            c.call(f"/v1/tables/{table}/loads/{begun['load']}", method="DELETE")
            c.cli("table", "hold", table, "--end")
            (promised if table == "t" else need)(rows(table) == had, f"{table} had {had}, and has {rows(table)}; the hold said: {refusal}")


run(main)
