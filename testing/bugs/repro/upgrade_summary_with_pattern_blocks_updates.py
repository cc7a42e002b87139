#!/usr/bin/env python3
"""After an upgrade, a table whose summary has a `where` with `~` refuses every update, even of its own unchanged file.

Promise: N9 and docs/guides/roll-up.md, "Updating the table file leaves these summaries as they are". The only way out is to drop the summary,
which days that are rolled up from then on lack for good.
Cause: `compile` in api/src/http/table_file.rs compiles each summary anew, and fails because the present `~` counts as a function that can fail,
before `keep_earlier_definitions` in sql can keep the stored one.
Right: the file that `baton table show` prints is accepted, as that of the control is.
"""
from _upgrade import *
from _durable import SMALL

CONDITIONS = {"control": "path LIKE '/api%'", "t": "path ~ '^/api'"}


def main():
    with OldCluster(V0_3, *SMALL) as c:
        for name, condition in CONDITIONS.items():
            c.create(name, {"path": "string", "n": "long"}, keep={"raw": "2d"}, summaries=[{"by": [], "aggregates": ["SUM(n)"], "where": condition}])
        apply_own_file = lambda name: c.cli("table", "update", "-", stdin=c.cli("table", "show", name).stdout, check=False)
        need(apply_own_file("t").returncode == 0, "the earlier release refuses the file too")
        c.upgrade()
        need(apply_own_file("control").returncode == 0, "the control's file is refused")
        done = apply_own_file("t")
        promised(done.returncode == 0, f"the table's own file is refused: {done.stderr.strip()}")


run(main)
