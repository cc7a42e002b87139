"""Deep storage loses one empty file, the note of the newest confirmed change. The next restart of any node then stops all of them.

Promise: docs/guides/failures.md: Baton mends a lost file that it can tell from an old copy of deep storage.
Cause: a missing note was taken for another history, and the restarted node marked deep storage as an old copy.
Right: the note comes back from its twin, whichever role restarts. Without the twin as well, the nodes still stop.
"""
import glob
import json
import os
import subprocess
from pathlib import Path

from _durable import SMALL, count, events
from harness import TESTKIT, Cluster, call, need, promised, run, until


def check(lose_twin, *flags):
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", *flags) as c:
        def lose_note():
            """Loads a row, and removes the note of that once every node has copied it."""
            c.load("t", events(0, 1))
            note = max(glob.glob(f"{c.dir}/c/deep/confirmations/{'?' * 16}/0*"))
            has_copied = lambda node: glob.glob(f"{node['dir']}/confirmations/*-copied/{os.path.basename(note)}")
            need(until(lambda: all(map(has_copied, c.role("server") + c.role("broker")))), "the note was not copied")
            open(f"{os.path.dirname(note)}/{1:016}", "w").close()  # A deep storage without any note proves nothing.
            os.remove(note)
            return note

        c.create("t", {"n": "long"})
        for rows, role in enumerate(["server", "broker"], 1):
            note, node = lose_note(), c.role(role)[0]
            c.restart(node)
            promised(until(lambda note=note: os.path.exists(note)), f"the note is not written again after a {role}'s restart")
            is_ready = lambda node=node: call(f"http://{node['argv'][node['argv'].index('--http') + 1]}/ready")[0] == 200
            promised(until(lambda rows=rows, is_ready=is_ready: is_ready() and count(c) == rows), f"the {role} does not serve")
            promised(all(map(c.alive, c.nodes)), f"nodes have exited after a {role}'s restart")

        lose_twin(c, lose_note())
        c.restart(c.role("server")[0])
        promised(until(lambda: not any(map(c.alive, c.nodes))), "nodes go on in a history that lacks a confirmed change")


def main():
    check(lambda _, note: os.remove(f"{os.path.dirname(note)}-twins/{os.path.basename(note)}"))
    process = subprocess.Popen([TESTKIT, "etcd"], stdout=subprocess.PIPE)
    try:
        etcd = json.loads(process.stdout.readline())["etcd"]

        def lose_key(c, _):
            key = json.loads(Path(c.dir, "c/layout.json").read_text())["etcd_prefix"] + "/confirmed"
            subprocess.run(["etcdctl", "--endpoints", etcd, "put", key, "1"], env={**os.environ, "ETCDCTL_API": "3"}, check=True, capture_output=True)

        check(lose_key, "--etcd", etcd)
    finally:
        process.terminate(), process.wait()


run(main)
