#!/usr/bin/env python3
"""`baton node drain` waited for its whole `--wait` after someone had ended the drain.

Cause: crates/cli/src/node/drain.rs looked only for the state `drained`.
Right: it fails, and says why.
"""
import subprocess
import time

from _durable import SMALL
from harness import BINARY, Cluster, need, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"n": "long"}, replicas=1, source={"partitions": 1})
        c.append("t", [{"__time": time.time_ns() // 10**6, "n": 1}])
        need(until(lambda: c.rows("SELECT COUNT(*) FROM t") == [[1]]), "the event was not saved")
        name = c.role("ingester")[0]["name"]
        drain = c.spawn([BINARY, "node", "drain", name, "--wait", "10m", "--url", c.url], stderr=subprocess.PIPE, text=True)
        state = lambda: next(it["state"] for it in c.call("/v1/status")[1]["nodes"] if it["name"] == name)
        need(until(lambda: state() == "draining"), "the only ingester is not draining")
        c.cli("node", "undrain", name)
        promised(until(lambda: drain.poll()) and "undrain" in drain.stderr.read(), "the command still waits, or gives no reason")


run(main)
