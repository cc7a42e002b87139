#!/usr/bin/env python3
"""After a restore by the guide, a table that CREATE TABLE AS made since the backup answers without the statement's rows.

Promise: BK3 (docs/guides/catalog.md): step 6 creates the table, and "a table's lines" have the loads to repeat.
Cause: the statement's load is logged with `table=unfinished-NUMBER`, the name that it had before that commit (`note` in coordinator/src/change_log.rs).
Right: the table has a line for its load, as the control has, which was filled by INSERT.
"""
import re
from pathlib import Path

from _durable import SMALL, back_up, count, events, restore, status_of, stop_all
from harness import Cluster, need, promised, run, until

QUERY = "SELECT __time, n FROM origin"


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h") as c:
        c.create("origin", {"n": "long"}, replicas=1)
        c.load("origin", events(0, 10))
        c.create("control", {"n": "long"}, replicas=1)
        back_up(c)
        c.rows(f"INSERT INTO control {QUERY}")
        c.rows(f"CREATE TABLE t AS {QUERY}")
        need(count(c) == count(c, "control") == 10, "the statements did not store the rows")
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: count(c, "origin") == 10, 60), "the restore failed")
        identity, file = need(re.search(r"table=t change=creation \S+ identity=(\S+) file=(.*)", log), "the creation has no line").groups()
        c.cli("table", "create", "-", "--identity", identity, stdin=file)
        for table in ["control", "t"]:
            c.cli("table", "hold", table)
        for node in ingesters:
            c.restart(node)
        for table in ["control", "t"]:
            for at in re.findall(rf"changing rows table={table} change=load \S+ offsets=(\S+)", log):
                c.cli("table", "hold", table, "--at", at, "--wait", "60s")
                c.rows(f"INSERT INTO {table} {QUERY}")
            c.cli("table", "hold", table, "--end")
        need(count(c, "control") == 10 and status_of(c), "the control lacks rows")
        promised(count(c) == 10, f"{count(c)} of 10 rows count; the loads' lines name {re.findall(r'table=([^ ]+) change=load', log)}")


run(main)
