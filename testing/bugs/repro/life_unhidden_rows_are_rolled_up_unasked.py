#!/usr/bin/env python3
"""An update with a longer retention and a first `keep.raw` deletes the raw rows that it brings back, with a dry run of 0 and no question.

Promise: docs/guides/roll-up.md, "You must confirm a shorter `keep.raw`, or a first one ... In a dry run, `rolled_up_rows` counts the
rows that it would roll up."
Cause: `update` in api/src/http/tables.rs counted with a query, which sees only the rows that the present retention shows. `baton table
update` confirms by itself if the count is 0.
Right: the dry run counts those rows, or gives no count, and the command asks, as in the control, whose rows were not hidden.
"""
from _life import *


def attempt(c, name, retention):
    """The dry run's count, and whether the command goes ahead without --yes."""
    table = c.create(name, {"v": "long"})
    c.load(name, [{"__time": TODAY - 10 * DAY + i, "v": i} for i in range(100)])
    update(c, table, retention=retention)
    table.update(retention="30d", keep={"raw": "2d", "sample": 0})
    code, reply = c.call(f"/v1/tables/{name}?dry_run=true", table, method="PUT")
    need(code == 200, f"the dry run got {code} {reply}")
    is_unasked = c.cli("table", "update", c.file("next.json", json.dumps(table)), check=False).returncode == 0
    return reply["rolled_up_rows"], is_unasked


def main():
    with Cluster("--threads", "2", "--memory", "2GiB", "--expiry-undo", "20s") as c:
        need((got := attempt(c, "control", "20d")) == (100, False), f"the control gave {got}")
        counted, is_unasked = attempt(c, "t", "2d")
        if is_unasked or counted == 0:
            need(until(lambda: origins(c) == {"rollup"}, 90) or not is_unasked, "the rows were not rolled up")
            promised(False, f"the dry run counted {counted} of 100 rows to roll up, and the command {'did not ask' if is_unasked else 'asked'}")


run(main)
