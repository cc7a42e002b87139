#!/usr/bin/env python3
"""A server whose scan threads or reads hang shows in the status like a healthy one.

Promise: docs/guides/failures.md has operators look for a node's `problem` in the status.
Cause: heartbeats come from other threads, and a server reported only writes that hang.
Right: the status names a problem of that server, of no other, and only while it hangs. Needs the right to use ptrace, and strace.
"""
import ctypes, glob
from _cluster import *

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def main():
    with Cluster(*SMALL, "--servers", "3") as c:
        c.create("t", {"v": "long"}, replicas=3)
        c.load("t", [{"__time": now_ms(), "v": 1}])
        need(until(lambda: status(c)["settled"]), "the rows were not placed")
        scans, reads, healthy = c.role("server")
        # If the threads that send heartbeats hang too, the server is `away`.
        problem = lambda server: (it := node_status(c, server))["problem"] or it["state"] != "up"
        threads = scan_threads(scans)
        ptrace = ctypes.CDLL(None).ptrace
        need(threads and all(ptrace(request, thread, 0, 0) == 0 for thread in threads for request in [PTRACE_SEIZE, PTRACE_INTERRUPT]), "cannot stop threads")
        files = [word for path in glob.glob(f"{reads['dir']}/**", recursive=True) if os.path.isfile(path) for word in ["-P", path]]
        c.spawn(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(reads["pid"]), *files, "-e", "inject=all:delay_enter=1000s"])
        need(until(lambda: "TracerPid:\t0" not in open(f"/proc/{reads['pid']}/status").read(), 5), "strace did not attach")

        def ask_and_look():
            c.sql("SELECT SUM(v) FROM t", cache=False, timeout_ms=2_000)
            return problem(scans) and problem(reads)

        until(ask_and_look, 45, 0.5)
        promised(problem(scans), f"a server whose scan threads hang shows as {node_status(c, scans)}")
        promised(problem(reads), f"a server whose files hang shows as {node_status(c, reads)}")
        promised(not problem(healthy), f"a healthy server shows as {node_status(c, healthy)}")
        need(all(ptrace(PTRACE_DETACH, thread, 0, 0) == 0 for thread in threads), "cannot resume threads")
        promised(until(lambda: not problem(scans), 15), "the problem outlasts the hang")


run(main)
