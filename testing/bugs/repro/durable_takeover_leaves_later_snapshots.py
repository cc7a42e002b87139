#!/usr/bin/env python3
"""After a takeover of a catalog in files that has lost its newest commits, no node can read the catalog if a snapshot is newer than they are.

Promise: docs/guides/catalog.md, "Commits have been lost ... run `baton catalog take-over`", and "The commits are lost. Restore them".
Cause: `Takeover::plan` in storage/src/identity/join.rs keeps the folder of snapshots if the catalog `stays_in_files`. The command reads
with `Snapshots::up_to(head)` and reports success, but nodes start from the newest snapshot, whose commit is not there.
Right: the cluster runs after the takeover, from either version, or the takeover is refused and says what to do.
"""
from _durable import *


def attempt(snapshot_every):
    with Cluster(*SMALL, "--snapshot-every", snapshot_every) as c:
        deep = f"{c.dir}/c/deep"
        c.create("t", {"n": "long"})
        c.load("t", events(0, 100))
        back_up(c)
        for first in range(100, 900, 100):
            c.load("t", events(first, 100))
        time.sleep(2)
        stop_all(c)
        sh(f"rm -r {deep}/sequence && cp -r {c.dir}/backup/sequence {deep}/")
        done = c.cli("catalog", "take-over", "--deep-storage", deep, "--yes", check=False)
        if done.returncode:
            return None
        start_all(c)
        until(lambda: count(c), 30, 0.5)
        return count(c), done.stdout.strip(), c.sql("SELECT COUNT(*) FROM t", timeout_ms=3000)


def main():
    need((attempt("2000") or [None])[0] == 100, "the control does not run after its takeover")
    if outcome := attempt("10"):
        promised(outcome[0], f"the takeover said {outcome[1][-40:]!r}, and queries get {outcome[2]}")


run(main)
