#!/usr/bin/env python3
"""A slow query's line in its broker's log keeps a value that the query has as a quoted alias, and no erasure reaches it there.

Promise: D6; docs/guides/erasure.md. It is the rest of life_slow_query_logs_erased_value. Pivots name their columns after values.
Cause: the logged text has `?` for strings and numbers, but keeps all names.
Right: no node's log has the alias, just as none has the string.
"""
import threading
from _life import *


def main():
    with Cluster(*QUICK) as c:
        c.create("t", {"email": "string"})
        c.load("t", [{"__time": now_ms(), "email": "ann@example.com"}])
        logs_with = lambda text: [name for name in os.listdir(f"{c.dir}/c/logs") if text in open(f"{c.dir}/c/logs/{name}").read()]
        signal_servers = lambda number: [c.signal(server, number) for server in c.role("server")]
        signal_servers(signal.SIGSTOP)
        threading.Timer(4, signal_servers, [signal.SIGCONT]).start()
        query = """SELECT COUNT(*) AS "ann@example.com" FROM t ann_smith WHERE email IN ('ann@example.com', 'bob@example.com')"""
        need(until(lambda: c.sql(query)[1].get("rows")) == [[1]], "the row was not found")
        need(until(lambda: logs_with("a slow query")), "no slow query was logged")
        need(not logs_with("bob@example.com"), "a log has the query's strings")
        c.cli("table", "delete", "t", "--where", "email = 'ann@example.com'", "--yes")
        need(settled(c, seconds=60), "the erasure did not end")
        promised(not (left := logs_with("ann@example.com")), f"the erasure is done, and the value is still in {left}")
        promised(not (left := logs_with("ann_smith")), f"an alias without quotes is still in {left}")
        promised(logs_with("FROM t ? WHERE email IN (?, ?)"), "no log tells what the query was")


run(main)
