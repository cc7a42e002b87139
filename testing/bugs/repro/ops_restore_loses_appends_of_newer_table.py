#!/usr/bin/env python3
"""A restore by the guide silently loses every append of a table that was created after the backup, although the log has them all.

Promise: BK3 (docs/guides/catalog.md): "Streamed events are read again and count once, if the log still has them. Otherwise the
partition stops and says so." Step 6 creates such tables again.
Cause: the built-in log goes by a table's id. The creation's line lacks it, and the repeated creation gets another.
Right: the events count, as in a table of the backup, and `dedupe` still knows their ids.
"""
import re
from pathlib import Path

from _durable import SMALL, back_up, count, events, restore, status_of, stop_all
from harness import Cluster, need, promised, run, until

LINE = r"changing rows table=(\w+) change=creation version=\d+(?: identity=(\S+))? file=(.*)"
TABLES = "control", "plain", "deduped", "by_statement"


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h") as c:
        c.create("control", {"n": "long"}, replicas=1, source={"partitions": 1})
        back_up(c)
        c.create("plain", {"n": "long"}, replicas=1, source={"partitions": 1})
        c.create("deduped", {"n": "long"}, replicas=1, source={"partitions": 4}, dedupe={"by": ["n"], "within": "1h"})
        c.rows("CREATE TABLE by_statement AS SELECT __time, n FROM control")
        sent = events(0, 100)
        for table in TABLES:
            c.append(table, sent, partition=None if table == "deduped" else 0)
        need(until(lambda: all(count(c, table) == 100 for table in TABLES)), "the events were not saved")
        lines = re.findall(LINE, Path(c.role("coordinator")[0]["log"]).read_text())
        ingesters = c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "control"), 60), "the restore failed")
        for _, identity, file in reversed(lines[1:]):
            c.cli("table", "create", "-", *(["--identity", identity] if identity else []), stdin=file)
        for node in ingesters:
            c.restart(node)
        need(until(lambda: count(c, "control") == 100, 60), "the control's events were not read again")
        for table in TABLES[1:]:
            promised(until(lambda table=table: count(c, table) == 100, 20), f"{count(c, table)} of 100 saved events count in {table}")
        c.append("deduped", sent + events(100, 1), partition=None)
        need(until(lambda: status_of(c, "deduped")["lag"] == 0 and c.rows("SELECT n FROM deduped WHERE n = 100")), "the repeats were not read")
        promised(not until(lambda: count(c, "deduped") > 101, 3), f"with repeats, 101 ids make {count(c, 'deduped')} rows")
        other = lines[1][2].replace('"plain"', '"other"')
        taken = c.cli("table", "create", "-", "--identity", lines[1][1], stdin=other, check=False)
        promised("identity" in taken.stderr and taken.returncode != 0, "two tables have one identity")


run(main)
