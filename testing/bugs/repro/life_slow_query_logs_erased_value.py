#!/usr/bin/env python3
"""A broker writes the text of a query that took over 2 s to its log, literals included, where no erasure and no retention reaches it.

Promise: D6; docs/guides/erasure.md, whose list "has every place where the value can be", and lacks the nodes' logs.
Cause: "a slow query" in api/src/service.rs logs `text` at the default level.
Right: no node's log has the value, as in the control, whose query was quick.
"""
import threading
from _life import *


def attempt(c, value, is_slow):
    """Gives the logs that have the erased value."""
    signal_servers = lambda number: [c.signal(server, number) for server in c.role("server")]
    c.load("t", [{"__time": now_ms(), "email": value}])
    if is_slow:
        signal_servers(signal.SIGSTOP)
        threading.Timer(4, signal_servers, [signal.SIGCONT]).start()
    need(until(lambda: c.sql(f"SELECT email FROM t WHERE email = '{value}'")[1].get("rows")) == [[value]], "the row was not found")
    c.cli("table", "delete", "t", "--where", f"email = '{value}'", "--yes")
    need(settled(c, seconds=60), "the erasure did not end")
    return [name for name in os.listdir(f"{c.dir}/c/logs") if value in open(f"{c.dir}/c/logs/{name}").read()]


def main():
    with Cluster(*QUICK) as c:
        c.create("t", {"email": "string"})
        need(not (left := attempt(c, "bob@example.com", False)), f"the control has the value in {left}")
        left = attempt(c, "ann@example.com", True)
        promised(not left, f"the erasure is done, and the value is still in {left}")


run(main)
