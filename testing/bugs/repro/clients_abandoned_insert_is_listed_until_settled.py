#!/usr/bin/env python3
"""An INSERT whose client has left can commit after a look has shown no row, and nothing tells the client to wait.

The coordinator pauses around the statement's last commit. The client closes its connection, and follows the reference's steps.
Promise: docs/reference/statements.md: wait until `sys.queries` no longer lists it as running, and look before you repeat it.
Right: those steps store the row exactly once.
"""
import signal
import threading
import time

from _drivers_kit import ONE_OF_EACH, session
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        [coordinator] = c.role("coordinator")

        def insert(number):
            return f"INSERT INTO t VALUES ('2026-01-01', {number})"

        def count(number):
            return c.rows(f"SELECT COUNT(*) FROM t WHERE n = {number}")[0][0]

        with session() as client:
            client.execute(insert(0))
            start = time.time()
            client.execute(insert(0))
            took = time.time() - start
        for number in range(1, 16):
            client = session()
            client.pgconn.send_query(insert(number).encode())
            time.sleep(took * (1 - number / 18))
            c.signal(coordinator, signal.SIGSTOP)
            resume = threading.Timer(1.5, c.signal, (coordinator, signal.SIGCONT))
            resume.start()
            time.sleep(0.3)
            client.close()
            time.sleep(0.5)
            running = "SELECT COUNT(*) FROM sys.queries WHERE state = 'running' AND label LIKE 'pg-%'"
            need(until(lambda running=running: c.rows(running) == [[0]]), "the statement is listed for good")
            seen = count(number)
            resume.join()
            if not seen:
                with session() as client:
                    client.execute(insert(number))
            promised(count(number) == 1, f"try {number}: a look showed {seen} rows, and after the repeat there are {count(number)}")


run(main)
