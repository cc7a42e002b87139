#!/usr/bin/env python3
"""While two servers' scans hang, a large query runs into its deadline at once, though the third could answer for all rows.

ARCHITECTURE.md: "A piece that is declined, or whose node is silent, goes to its other holder, then to a server that reads it through from deep
storage". The scan threads of two servers are stopped. They still answer pings and send heartbeats.
Cause: broker/src/gather/hedge.rs hedges a request of over 30 million rows only once no other node works on such a request of the same scan, so two
that hang wait for each other. Needs numpy, pyarrow and the right to use ptrace.
Right: a request that is many times slower than it should be goes elsewhere, unless most nodes are as slow.
"""
import ctypes
import numpy, pyarrow, pyarrow.parquet
from _cluster import *

ROWS, LOADS, PTRACE_SEIZE, PTRACE_INTERRUPT = 4_000_000, 30, 0x4206, 0x4207


def main():
    never = "1000000000"
    with Cluster(*SMALL, "--servers", "3", "--compaction", "false", "--summary-rows", never, "--sample-rows", never, "--tuning-rows", never) as c:
        c.create("t", {"v": "long"})
        times = pyarrow.array(numpy.full(ROWS, now_ms() - DAY), pyarrow.timestamp("ms"))
        pyarrow.parquet.write_table(pyarrow.table({"__time": times, "v": numpy.arange(ROWS) % 100}), path := f"{c.dir}/rows.parquet")
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda _: c.cli("load", "t", path), range(LOADS)))

        def ask(value):
            code, reply = c.sql(f"SELECT COUNT(*) FROM t WHERE v <> {value}", timeout_ms=60_000)
            need(code != 200 or reply["rows"] == [[ROWS * LOADS // 100 * 99]], f"a wrong answer: {reply}")
            return code

        need(ask(99) == 200, "the healthy cluster does not answer")
        threads = [thread for server in c.role("server")[:2] for thread in scan_threads(server)]
        ptrace = ctypes.CDLL(None).ptrace
        need(threads and all(ptrace(request, thread, 0, 0) == 0 for thread in threads for request in [PTRACE_SEIZE, PTRACE_INTERRUPT]), "cannot stop threads")
        # Each scan prefers other servers.
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            codes = list(pool.map(ask, range(6)))
        promised(set(codes) == {200}, f"with two of three servers hung, queries that had 60 s got {codes}")


run(main)
