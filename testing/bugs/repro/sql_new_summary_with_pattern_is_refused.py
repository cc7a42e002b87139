#!/usr/bin/env python3
"""A new summary with `~` in its `where` is refused, though 0.3.0 took it. So a table file of that release no longer creates its table.

Promise: no document withdraws what 0.3.0 took. It is the rest of upgrade_summary_with_pattern_blocks_updates.
Cause: `~` compiles to a call that counts as able to fail, even with a constant pattern, and a summary's condition may have none.
Right: the table is created, as the control with LIKE is.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for name, condition, holds in ("control", "path LIKE '/api%'", need), ("t", "path ~ '^/api'", promised):
            summary = {"by": [], "aggregates": ["SUM(n)"], "where": condition}
            table = {"name": name, "columns": [{"name": "__time", "type": "timestamp"}, {"name": "path", "type": "string"}, {"name": "n", "type": "long"}], "keep": {"raw": "2d"}, "summaries": [summary]}
            done = c.cli("table", "create", "-", stdin=json.dumps(table), check=False)
            holds(done.returncode == 0, f"a summary where {condition} got {done.stderr.strip()}")


run(main)
