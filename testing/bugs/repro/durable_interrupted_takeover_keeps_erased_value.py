#!/usr/bin/env python3
"""A takeover that fails once and is run again leaves a snapshot, with the values of erasures, in deep storage for good.

Promise: D6; docs/guides/catalog.md, "If it is interrupted, run it again", and the new owner "deletes the older snapshots" in time.
Cause: `run` in cli/src/catalog/mod.rs stores a snapshot under `catalog/snapshots-TOKEN` before `Takeover::commit` records that token, and
each attempt draws another. `delete_former_catalogs` in storage/src/identity/mod.rs knows only the folders that owner records name.
Right: that snapshot is deleted in time, as all are in the control, whose takeover works at once.
"""
from _durable import *

VALUE = "ann.secret@example.com"


def attempt(fails_once):
    """Gives the files in deep storage's catalog that still have the erased value."""
    with Cluster(*SMALL, "--snapshot-every", "3", "--garbage-grace", "20s", "--seal-lag", "5s") as c:
        deep = f"{c.dir}/c/deep"
        holders = lambda: sh(f"cd {deep} && grep -rlaF {VALUE} catalog", check=False).split()
        load = lambda: c.load("t", [{"__time": now_ms(), "email": "bob@example.com"}])
        take_over = lambda: c.cli("catalog", "take-over", "--deep-storage", deep, "--yes", check=False).returncode
        c.create("t", {"email": "string"}, chunk="1s")
        c.append("t", [{"__time": now_ms(), "email": VALUE}])
        need(until(lambda: count(c) == 1), "the event does not count")
        c.cli("table", "delete", "t", "--where", f"email = '{VALUE}'", "--yes")
        back_up(c)
        for _ in range(4):
            load()
        time.sleep(2)
        stop_all(c)
        sh(f"rm -r {deep}/sequence && cp -r {c.dir}/backup/sequence {deep}/")
        if fails_once:
            sh(f"mount --bind -o ro {deep}/cluster/owners {deep}/cluster/owners")
            need(take_over() != 0, "the takeover did not fail")
            sh(f"umount {deep}/cluster/owners")
        need(take_over() == 0, "the takeover failed")
        need(any("snapshots-" in path for path in holders()), "the takeover's snapshot does not have the value")
        start_all(c)
        need(until(lambda: count(c) is not None, 30), "the cluster does not run")
        need(until(lambda: not status_of(c).get("masks", True), 90), "the erasure did not end")
        until(lambda: load() and not holders(), 45, 1)
        return holders()


def main():
    need(not (left := attempt(False)), f"the control has the value in {left}")
    left = attempt(True)
    promised(not left, f"45 s and many snapshots after the erasure has ended, its value is in {left}")


run(main)
