"""Checks what a cluster with etcd does in a bucket: copies of commits lose an erased value, and nodes hear of confirmed changes.

Promise: docs/guides/erasure.md: the catalog's history has the value only until two more snapshots are written.
Cause: none so far. A deletion's commit has its condition, and is copied to `commits/`.
Right: the copies go with the commits. Servers, which ask their coordinators in place of listing `confirmations/`, copy each note.
"""
import glob
import json
import os
import subprocess

from _durable import SMALL, sh
from harness import TESTKIT, Cluster, need, now_ms, promised, run, until

VALUE = "ann.secret@example.com"


def main():
    etcd = subprocess.Popen([TESTKIT, "etcd"], stdout=subprocess.PIPE)
    try:
        flags = ["--etcd", json.loads(etcd.stdout.readline())["etcd"], "--snapshot-every", "3", "--garbage-grace", "4s"]
        c = Cluster(*SMALL, *flags, "--deep-storage", "s3://baton/deep", "--servers", "1", "--ingesters", "1")
        s3 = c.spawn([TESTKIT, "s3", f"{c.dir}/s3"], stdout=subprocess.PIPE)
        c.env.update(json.loads(s3.stdout.readline())["env"])

        def load():
            return c.load("t", [{"__time": now_ms(), "email": "bob@example.com"}])

        def copied(node):
            return max(map(os.path.basename, glob.glob(f"{node['dir']}/confirmations/*-copied/*")), default="")

        def holders():
            return sh(f"grep -rlaF {VALUE} {c.dir}/s3/baton/deep/commits", check=False)

        with c:
            c.create("t", {"email": "string"})
            c.load("t", [{"__time": now_ms(), "email": VALUE}])
            c.cli("table", "delete", "t", "--where", f"email = '{VALUE}'", "--yes")
            need(holders(), "the deletion was not copied")
            promised(until(lambda: load() and not holders(), 90, 1), f"the erased value stays in {holders()}")

            leader = c.role("coordinator")[0]
            load()
            promised(until(lambda: all(copied(node) == copied(leader) for node in c.role("server")), 60), "servers do not copy the note")
    finally:
        etcd.terminate(), etcd.wait()


run(main)
