#!/usr/bin/env python3
"""After a takeover of a catalog in files that had lost commits, the values of earlier erasures stay in deep storage for good.

Promise: D6; docs/guides/erasure.md, whose list "has every place where the value can be", and has snapshots only until newer ones are stored.
Cause: `Takeover::plan` in storage/src/identity/join.rs gives the new owner a folder of its own, and nothing trims the former one. The
command does not name it, and catalog.md tells of such folders only "With etcd".
Right: the former snapshots are deleted in time, as they are in the control, which has no takeover.
"""
from _durable import *

VALUE = "ann.secret@example.com"


def attempt(loses_commits):
    """Gives the files in deep storage's catalog that still have the erased value."""
    with Cluster(*SMALL, "--snapshot-every", "3", "--garbage-grace", "20s", "--seal-lag", "5s") as c:
        deep = f"{c.dir}/c/deep"
        holders = lambda: sh(f"cd {deep} && grep -rlaF {VALUE} catalog", check=False).split()
        load = lambda: c.load("t", [{"__time": now_ms(), "email": "bob@example.com"}])
        c.create("t", {"email": "string"}, chunk="1s")
        c.append("t", [{"__time": now_ms(), "email": VALUE}])
        need(until(lambda: count(c) == 1), "the event does not count")
        c.cli("table", "delete", "t", "--where", f"email = '{VALUE}'", "--yes")
        need(until(lambda: load() and holders(), 20), "no snapshot has the value")
        need(until(lambda: not status_of(c)["masks"], 90), "the erasure did not end")
        back_up(c)
        for _ in range(4):
            load()
        time.sleep(2)
        if loses_commits:
            stop_all(c)
            sh(f"rm -r {deep}/sequence && cp -r {c.dir}/backup/sequence {deep}/")
            c.cli("catalog", "take-over", "--deep-storage", deep, "--yes")
            start_all(c)
        need(until(lambda: count(c), 30), "the cluster does not run")
        until(lambda: load() and not holders(), 45, 1)
        return holders()


def main():
    need(not (left := attempt(False)), f"the control has the value in {left}")
    left = attempt(True)
    promised(not left, f"45 s and many snapshots after the takeover, the erased value is in {left}")


run(main)
