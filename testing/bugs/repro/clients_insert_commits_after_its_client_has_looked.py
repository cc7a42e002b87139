"""An INSERT commits after its client has left, and after a look has shown no row. So the advised repeat stores the row twice.

The coordinator pauses just before the statement's last commit reaches it. The client gives up, closes its connection, waits and looks.
Promise: VW4 and VW7 (docs/reference/statements.md): a statement "is cancelled if its client leaves", and "Over PostgreSQL's protocol,
look before you repeat it."
Cause: `Statement::commit` in crates/api/src/statements/mod.rs has sent `FinishLoad`, which has no deadline, and which the coordinator
carries out although its caller has gone. The abort from `OpenLoad` in write.rs only queues behind it. No query shows the open load.
Right: an INSERT that a look does not show, seconds after its client has left, never shows.
"""
import signal
import time

from _drivers_kit import ONE_OF_EACH, session
from harness import Cluster, need, promised, run


def count(c, number):
    return c.rows(f"SELECT COUNT(*) FROM t WHERE n = {number}")[0][0]


def insert(number):
    return f"INSERT INTO t VALUES ('2026-01-01', {number})"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        took = []
        for _ in range(5):
            with session() as client:
                start = time.time()
                client.execute(insert(0))
                took.append(time.time() - start)
            time.sleep(0.3)
        need(count(c, 0) == 5, "the control without a pause failed")
        for number in range(1, 31):
            client = session()
            client.pgconn.send_query(insert(number).encode())
            time.sleep(sorted(took)[2] * (1 - number % 15 / 18))
            for node in c.role("coordinator"):
                c.signal(node, signal.SIGSTOP)
            time.sleep(0.5)
            client.close()
            time.sleep(2)
            seen = count(c, number)
            for node in c.role("coordinator"):
                c.signal(node, signal.SIGCONT)
            if not seen:
                with session() as client:
                    client.execute(insert(number))
            time.sleep(0.3)
            stored = count(c, number)
            if not promised(stored == 1, f"try {number}: 2 s after the client had left, a look showed {seen} rows; after the repeat there are {stored}"):
                return


run(main)
