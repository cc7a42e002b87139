#!/usr/bin/env python3
"""Coordinators and brokers with empty folders, as Helm gives them, run on an old copy although the servers have seen later changes.

Promise: docs/guides/catalog.md. Such nodes start on the word of any node that has kept its folder, or after a takeover.
Right: they start on the latest deep storage, and not on the old copy. With every folder empty, they wait for the takeover.
"""
import glob
import os

from _durable import SMALL, count, sh, start_all, stop_all
from harness import Cluster, need, now_ms, promised, run, until


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:
        deep = f"{c.dir}/c/deep"

        def start_keeping(role):
            for node in c.nodes:
                if node["role"] != role:
                    sh(f"rm -rf {node['dir']}")  # It may have been stopped before it had made one.
            start_all(c)

        def newest_note(pattern):
            return max((name for name in map(os.path.basename, glob.glob(pattern)) if name.isdigit()), default="")

        def has_logged(text, since):
            with open(c.log.name) as log:
                return text in log.read()[since:]

        c.create("t", {"n": "long"}, replicas=1)
        c.load("t", [{"__time": now_ms(), "n": 1}])
        stop_all(c)
        sh(f"cp -a {deep} {deep}.old")
        start_keeping("server")
        promised(until(lambda: count(c) == 1, 60), "the cluster does not start on the word of a server")
        c.load("t", [{"__time": now_ms(), "n": 2}])
        copies = f"{c.role('server')[0]['dir']}/confirmations/*-copied/*"
        until(lambda: newest_note(copies) == newest_note(f"{deep}/confirmations/*/*"), 20)

        for kept, refusal in ("server", "was confirmed to a client"), (None, "nor a running node remembers"):
            stop_all(c)
            sh(f"rm -rf {deep} && cp -a {deep}.old {deep}")
            since = os.path.getsize(c.log.name)
            start_keeping(kept)
            need(until(lambda refusal=refusal, since=since: has_logged(refusal, since) or count(c), 60), "nothing happens")
            if not promised(count(c) is None, f"with the folder of {kept or 'no node'} kept, the cluster answers without a confirmed load"):
                return
        c.cli("catalog", "take-over", "--deep-storage", deep, "--yes")
        promised(until(lambda: count(c) == 1, 60), "the waiting nodes do not start after the takeover")


run(main)
