#!/usr/bin/env python3
"""A server whose scans begin to hang while it merges the partitions of a group-by makes that query run into its deadline.

docs/guides/failures.md: the work of "a server or an ingester whose scans hang" goes elsewhere. Here the last stage is made costly, and the
scan threads of one server are stopped once all have read their rows.
Cause: broker/src/exchange.rs gives a node up only when it leaves pings unanswered. Needs numpy, pyarrow and the right to use ptrace.
Right: the group-by starts again without that server.
"""
import ctypes
import numpy, pyarrow, pyarrow.parquet
from _cluster import *

ROWS, PTRACE_SEIZE, PTRACE_INTERRUPT = 1_000_000, 0x4206, 0x4207
QUERY = """SELECT COUNT(*) FROM (SELECT v, COUNT(*) AS n FROM t GROUP BY v)
           WHERE REGEXP_REPLACE(CAST(v + n AS VARCHAR), '(.)(.)', '$2$1') <> 'x'"""


def main():
    never = "1000000000"
    flags = ["--servers", "3", "--compaction", "false", "--summary-rows", never, "--sample-rows", never, "--tuning-rows", never]
    with Cluster(*SMALL, *flags, "--log-level", "info,baton_holder=debug") as c, concurrent.futures.ThreadPoolExecutor(1) as pool:
        c.create("t", {"v": "long"})
        times = pyarrow.array(numpy.full(ROWS, now_ms() - DAY), pyarrow.timestamp("ms"))
        pyarrow.parquet.write_table(pyarrow.table({"__time": times, "v": numpy.arange(ROWS) * 7_919_000_003}), path := f"{c.dir}/rows.parquet")
        c.cli("load", "t", path)
        servers = c.role("server")
        asked = pool.submit(c.sql, QUERY, timeout_ms=60_000)
        merging = need(until(lambda: next((it for it in servers if "reducing" in open(it["log"]).read()), None), pause=0.01), "no server merges")
        threads = scan_threads(merging)
        ptrace = ctypes.CDLL(None).ptrace
        need(threads and all(ptrace(request, thread, 0, 0) == 0 for thread in threads for request in [PTRACE_SEIZE, PTRACE_INTERRUPT]), "cannot stop threads")
        code, reply = asked.result()
        promised(code == 200 and reply["rows"] == [[ROWS]], f"with one of three servers hung, a query that had 60 s got {code} {reply}")


run(main)
