#!/usr/bin/env python3
"""After a restore, the files that were written after the backup stay in deep storage, with the values of later erasures.

Promise: D5 and D6, docs/guides/erasure.md: once a deletion has left `sys.masks`, and a `--garbage-grace` and a sweep have passed, no segment
in deep storage has the value. docs/guides/catalog.md: the new owner "deletes ... the segments that were written after the backup".
Cause: a file's name has the version at which it was written. `sweep` in coordinator/src/garbage.rs condemns a stray only below the floor,
and does not even raise the floor for one whose stamp is above the head. After a restore such files stay until the catalog has made
as many commits again, which a quiet cluster never does.
Right: they go within a few grace periods, like the files of the control, which was not restored.
"""
from _durable import *

VALUE = "ann.secret@example.com"


def attempt(restores):
    with Cluster(*SMALL, "--garbage-grace", "3s", "--seal-lag", "1s") as c:
        deep = f"{c.dir}/c/deep"
        holders = lambda: sh(f"cd {c.dir}/c && grep -rlaF {VALUE} deep/segments server-*", check=False).split()
        table = c.create("t", {"email": "string"}, chunk="1s", source={"partitions": 1})
        back_up(c)
        for _ in range(200):  # The commits of some minutes.
            need(c.call("/v1/tables/t", table, method="PUT")[0] == 200, "an update failed")
        c.append("t", [{"__time": now_ms(), "email": VALUE}])
        need(until(lambda: offsets(c).get("cut") == 1) and holders(), "the event was not handed off")
        if restores:
            sh(f"cp -r {deep}/segments {c.dir}/backup/", check=False)  # As with etcd and "Keeping the deep storage that you have".
            need(restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: count(c) == 1, 60), "the event does not count")
        c.cli("table", "delete", "t", "--where", f"email = '{VALUE}'", "--yes")
        need(until(lambda: not status_of(c)["masks"], 90), "the erasure did not end")
        until(lambda: not holders(), 30, 1)
        return holders()


def main():
    need(not (left := attempt(False)), f"the control has the value in {left}")
    left = attempt(True)
    promised(not left, f"30 s after the erasure ended, with a grace of 3 s, the value is in {left}")


run(main)
