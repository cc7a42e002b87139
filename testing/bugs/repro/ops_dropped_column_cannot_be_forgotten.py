#!/usr/bin/env python3
"""Rolled-up days keep a dropped column for good, so a person's address there survives that person's erasure, and cannot be named in it.

Promise: CH4, RT11 and ER4 (docs/guides/changing-tables.md, docs/guides/roll-up.md, docs/guides/erasure.md): a dropped column's
data "stays until its segments are rewritten or expire", and `--forget` takes a person's columns out of the sample.
Cause: compaction leaves `Table::purgeable_columns` out, but the jobs that write and purge the samples of rolled-up days copy
them (crates/coordinator/src/upkeep). And `delete` in crates/api/src/http/changes.rs refuses to forget a dropped column.
Right: a sample that is written or rewritten after the drop lacks the column, so that no live segment has the address.
"""
from pathlib import Path

from _life import QUICK, TODAY, rolled_up, settled, update
from harness import DAY, Cluster, need, promised, run

ADDRESS = "qzjxkvwm@example.com"
KEEP = {"raw": "2d", "sample": 64}


def segments_with_address(c, name):
    listed = c.rows(f"SELECT segment FROM sys.segments WHERE table_name = '{name}'")
    return [file for file, in listed if ADDRESS.encode() in Path(c.dir, "c/deep/segments", file).read_bytes()]


def left_after_erasure(c, name, steps, **settings):
    table = c.create(name, {"user_id": "long", "email": "string"}, **settings)
    c.load(name, [{"__time": TODAY - 9 * DAY, "user_id": n % 2, "email": ADDRESS if n % 2 else "x"} for n in range(4000)])
    need(segments_with_address(c, name), "the address cannot be found in the loaded file")
    for step in steps:
        if step == "drop":
            update(c, table, columns=table["columns"][:2], summaries=None)
        elif step == "add again":
            update(c, table, columns=[*table["columns"], {"name": "email", "type": "string"}])
        else:
            update(c, table, keep=KEEP)
            rolled_up(c, name)
    erasure = ["table", "delete", name, "--where", "user_id = 1", "--yes", "--forget"]
    if c.cli(*erasure, "user_id,email", check=False).returncode != 0:
        c.cli(*erasure, "user_id")
    need(settled(c, name, 60), "the erasure did not end")
    return segments_with_address(c, name)


def main():
    with Cluster(*QUICK) as c:
        need(not left_after_erasure(c, "control", ["roll up"]), "the control, which drops no column, kept the address")
        left = left_after_erasure(c, "late", ["roll up", "drop"])
        promised(not left, f"the erasure has rewritten the sample and ended, but the dropped column's address is in {left}")
        left = left_after_erasure(c, "early", ["drop", "roll up"])
        promised(not left, f"a day that was rolled up after the drop has the erased person's address in {left}")
        summary = {"by": ["user_id", "email"], "aggregates": ["COUNT(*)"]}
        left = left_after_erasure(c, "again", ["roll up", "drop", "add again"], summaries=[summary])
        promised(not left, f"a rolled-up summary by a column that was dropped and added again has the address in {left}")


run(main)
