#!/usr/bin/env python3
"""Step 5 of a restore cannot repeat a row filter on a table that step 6 creates, and the user's grant on `*` then shows all its rows.

Promise: docs/guides/catalog.md: "Repeat the changes to users before clients can connect", in step 5.
Cause: a grant needs its table and its filter's columns, which come back only in steps 6 and 8.
Right: the grant is taken, as that on a table of the backup is, or the guide has users repeated after the tables.
"""
from pathlib import Path

from _durable import SMALL, back_up, events, restore, status_of
from harness import Cluster, need, promised, run, until


def main():
    guide = Path("docs/guides/catalog.md").read_text()
    users_come_first = guide.index("Repeat the changes to users") < guide.index("Create the tables that are newer")
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", token="a" * 64) as c:
        grant = lambda table: c.cli("user", "grant", "ann", table, "read", "--where", "n = 1", check=False)
        token = c.cli("user", "create", "ann").stdout.strip()
        c.cli("user", "grant", "ann", "*", "read")
        c.create("control", {"n": "long"}, replicas=1)
        back_up(c)
        c.create("t", {"n": "long"}, replicas=1)
        need(grant("control").returncode == grant("t").returncode == 0, "a grant failed")
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "control"), 60), "the restore failed")
        need(grant("control").returncode == 0, "the control's grant failed")
        steps = [lambda: c.create("t", {"n": "long"}, replicas=1), lambda: print(grant("t").stderr.strip())]
        for step in reversed(steps) if users_come_first else steps:
            step()
        c.load("t", events(0, 5))
        rows = c.rows("SELECT COUNT(*) FROM t", token=token)[0][0]
        promised(rows == 1, f"the user sees {rows} rows and not 1, after the guide's steps")


run(main)
