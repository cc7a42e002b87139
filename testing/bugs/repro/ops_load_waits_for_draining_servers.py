#!/usr/bin/env python3
"""While all servers drain, a load from a bucket waits for ten minutes, and says that no server answers.

Promise: docs/guides/lake.md: a bucket's files can be loaded.
Right: the load ends and names the drain, and works once the server is undrained.
"""
from concurrent.futures import ThreadPoolExecutor

from _connect_kit import SMALL, Bucket, lines, said
from harness import Cluster, promised, run, until


def main():
    with Cluster(*SMALL) as c:
        address = Bucket(c).put("a.json", lines([{"__time": "2026-01-01", "n": 1}]))
        c.create("t", {"n": "long"})
        servers = [it["name"] for it in c.call("/v1/status")[1]["nodes"] if it["role"] == "server"]
        for server in servers:
            c.cli("node", "drain", server, "--wait", "0s")
        load = ThreadPoolExecutor().submit(c.cli, "load", "t", address, check=False)
        has_ended = until(load.done, 45)
        for server in servers:
            c.cli("node", "undrain", server)
        done = load.result()
        promised(has_ended and done.returncode and "draining" in done.stderr, f"the load waited or said: {said(done)}")
        c.cli("load", "t", address)
        promised(c.rows("SELECT COUNT(*) FROM t") == [[1]], "the second load did not store the row once")


run(main)
