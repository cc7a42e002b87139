#!/usr/bin/env python3
"""An append that began before `upgrade finish`, and arrives after its own repeat, counts twice.

Promise: docs/guides/log.md, "It is safe to repeat an append that has a `producer` and a `sequence`."
Cause: the repeat's receipt names its user, and the first attempt looks for one that names none (log/src/builtin/node.rs).
Right: the events count once. The late attempt may be refused.
"""
from _upgrade import *
import socket


def main():
    with OldCluster(V0_2) as cluster:
        cluster.create("t", {"n": "long"}, source={"partitions": 1})
        cluster.leave_unfinished()
        path, body = "/v1/tables/t/events?partition=0&producer=p&sequence=0", json.dumps({"__time": now_ms(), "n": 1}).encode()
        slow = socket.create_connection(("127.0.0.1", 8888))
        slow.sendall(f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body[:5])
        time.sleep(0.5)
        cluster.switch(BINARY, cluster.role("log"))
        need(until(lambda: cluster.call("/v1/status")[1].get("format") == 8), "the new log did not have the catalog migrated")
        need(until(lambda: cluster.call(path, body)[0] == 200), "the repeat was not acknowledged")
        slow.sendall(body[5:])
        need(slow.recv(1000), "the first attempt got no reply")
        cluster.append("t", [{"__time": now_ms(), "n": 2}])
        count = lambda n: cluster.rows(f"SELECT COUNT(*) FROM t WHERE n = {n}")[0][0]
        need(until(lambda: count(2) == 1), "the last event did not appear")
        promised(count(1) == 1, f"one event that was sent twice under one sequence counts {count(1)} times")


run(main)
