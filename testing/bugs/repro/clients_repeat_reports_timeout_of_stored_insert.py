"""`baton sql --timeout` reports a plain timeout and exits with 1, although its INSERT is stored. Whoever runs it again stores it twice.

Promise: docs/reference/statements.md, "A statement that reports a timeout or a cancellation has changed nothing."
Cause: the coordinator's link to etcd stalls with the INSERT's commit on its way, so the first copy gets `outcome_unknown`, and
`Client::change` in crates/cli/src/client.rs sends it again. The repeat finds no receipt yet, and runs past its own deadline before it
has begun a load. `Failure::of_reply` takes that for a refusal, which is passed on as if it settled the first copy too.
Right: the command says that the outcome is unknown, or the row is absent.
Needs: etcd.
"""
import contextlib
import signal
import socket
import subprocess
import threading
import time

from _front import SMALL
from harness import BINARY, Cluster, call, need, promised, run, until

is_open = threading.Event()


def carry(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            is_open.wait()
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def link(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 2379))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def main():
    is_open.set()
    threading.Thread(target=link, args=[socket.create_server(("127.0.0.1", 2479))], daemon=True).start()
    c = Cluster(*SMALL, "--etcd", "127.0.0.1:2379")
    c.spawn(["etcd", "--data-dir", f"{c.dir}/etcd"])
    need(until(lambda: call("http://127.0.0.1:2379/health")[0] == 200), "etcd does not start")
    with c:
        server, coordinator = c.role("server")[0], c.role("coordinator")[0]
        coordinator["argv"] = [word.replace(":2379", ":2479") for word in coordinator["argv"]]
        c.restart(coordinator)

        def insert(n, stalls):
            # The server's short pause only makes the stall begin at the statement's last commit.
            c.signal(server, signal.SIGSTOP)
            argv = [BINARY, "sql", "--url", c.url, "--timeout", "3s", f"INSERT INTO t SELECT {n}"]
            command = c.spawn(argv, stderr=subprocess.PIPE, text=True)
            time.sleep(1)
            if stalls:
                is_open.clear()
            c.signal(server, signal.SIGCONT)
            until(lambda: command.poll() is not None, 15)
            is_open.set()
            said = command.communicate()[1]
            is_stored = until(lambda: c.sql(f"SELECT n FROM t WHERE n = {n}")[1].get("rows"), 8, 0.5)
            return command.returncode, said, bool(is_stored)

        need(until(lambda: c.sql("CREATE TABLE IF NOT EXISTS t AS SELECT 0 AS n")[0] == 200), "no table was created")
        status, said, is_stored = insert(1, stalls=False)
        need(status == 0 and is_stored, f"without the stall, the command ended with {status}: {said}")
        for n in (2, 3, 4):
            status, said, is_stored = insert(n, stalls=True)
            if not promised(status != 1 or not is_stored, f"the row is stored, but the command exited with 1 and said: {said}"):
                break


run(main)
