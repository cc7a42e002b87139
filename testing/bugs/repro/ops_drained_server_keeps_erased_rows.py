#!/usr/bin/env python3
"""A server that is removed by the guide's steps keeps all its files, and so rows that are erased later, although it "holds nothing".

Promise: OP4 and ER7 (docs/guides/operating.md, docs/guides/erasure.md): `baton node drain` returns when the node holds nothing,
and the guide to erasure lists all places where a value can be.
Cause: `gather` in crates/coordinator/src/status.rs calls a server drained once the catalog places nothing on it. Its copies are
deleted only `--release-delay` later, by which time the operator has stopped it, as the command advises.
Right: when the command returns, the server's directory has no segment.
"""
import signal
import time
from pathlib import Path

from harness import Cluster, has_ended, need, now_ms, promised, run, until

VALUE = "qzjxkvwm@example.com"


def files_with_value(node):
    return [path.name for path in Path(node["dir"]).rglob("*") if path.is_file() and VALUE.encode() in path.read_bytes()]


def left_behind(pause):
    with Cluster("--threads", "2", "--memory", "2GiB", "--servers", "3") as c:
        c.create("t", {"email": "string"})
        c.load("t", [{"__time": now_ms(), "email": VALUE}])
        server = need(until(lambda: [node for node in c.role("server") if files_with_value(node)]), "no server has the row")[0]
        said = c.cli("node", "drain", server["name"]).stdout.splitlines()[-1]
        time.sleep(pause)
        c.signal(server, signal.SIGTERM)
        need(until(lambda: has_ended(server["pid"])), "the server did not stop")
        c.cli("node", "forget", server["name"])
        c.cli("table", "delete", "t", "--where", f"email = '{VALUE}'", "--yes")
        need(until(lambda: not c.rows("SELECT * FROM sys.masks"), 60), "the erasure did not end")
        return files_with_value(server), said


def main():
    need(not left_behind(20)[0], "the control, which lets the drained server run on, kept a file")
    files, said = left_behind(0)
    promised(not files, f"after '{said}', its directory still has the erased value in {files}")


run(main)
