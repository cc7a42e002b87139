#!/usr/bin/env python3
"""An erasure leaves `sys.masks` at once if an earlier deletion hides its rows, though their file has not been rewritten.

Promise: D5, docs/guides/erasure.md: "When the deletion has left `sys.masks`, all are done", and the old files go one
`--garbage-grace` and one sweep later.
Cause: the probe searches only visible rows, and `Table::times_to_erase` adds only the time of restorable and expired ones. So the
tombstone reaches no file, and is obsolete from its commit. The earlier deletion's rewrite waits for up to 5 minutes while
deletions keep coming, and without a bound if its job fails.
Right: when the erasure has left `sys.masks`, the file with the person's rows is no longer among the table's segments.
"""
from _life import *


def attempt(c, table, is_hidden):
    """Whether the erasure has left `sys.masks` while the person's file is still a segment."""
    c.create(table, {"id": "long", "email": "string", "country": "string"})
    others = [{"id": n, "email": f"{n}@example.com", "country": "FR"} for n in range(100)]
    c.load(table, [{"__time": TODAY - DAY, **it} for it in [{"id": -1, "email": "ann@example.com", "country": "DE"}, *others]])
    segments = lambda: c.rows(f"SELECT segment FROM sys.segments WHERE table_name = '{table}'")
    loaded = segments()

    def erase(condition):
        code, reply = delete(c, table, where=condition)
        return need(code == 200 and reply["version"], f"a deletion got {code} {reply}")

    erase("country = 'DE'" if is_hidden else "id = 99")
    erasure = erase("email = 'ann@example.com'")
    # Other people are erased meanwhile, so that all share one rewrite.
    for other in range(8):
        erase(f"id = {other}")
        time.sleep(1)
        if all(mask["version"] != erasure for mask in status(c, table)["masks"]) and segments() == loaded:
            return True
    need(settled(c, table, 60) and segments() != loaded, "the file was not rewritten in the end")
    return False


def main():
    with Cluster(*QUICK) as c:
        need(not attempt(c, "control", False), "an erasure of visible rows ended before their rewrite")
        promised(not attempt(c, "t", True), "an erasure has left sys.masks, and the file with the person's rows has not been rewritten")


run(main)
