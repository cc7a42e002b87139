#!/usr/bin/env python3
"""After two of three coordinators and a broker are lost for good, the manual's steps bring queries and changes back."""
import itertools
import signal
import time

from _keys_kit import SMALL, has_saved
from harness import Cluster, need, now_ms, promised, run, until

FLAGS = [*SMALL, "--coordinators", "3", "--brokers", "2"]


def fill(c):
    c.create("t", {"n": "long"}, source={"partitions": 1})
    c.append("t", [{"__time": now_ms(), "n": 1}])
    need(has_saved(c, "t", 1), "an event was not saved")
    time.sleep(5)


def works(c, what):
    began = time.time()
    if promised(until(lambda: c.sql("SELECT COUNT(*) FROM t")[0] == 200, 40), f"{what}: queries get {c.sql('SELECT COUNT(*) FROM t')}"):
        c.append("t", [{"__time": now_ms(), "n": 2}])
        promised(has_saved(c, "t", 2), f"{what}: events are not saved")
        promised(c.cli("table", "delete", "t", "--where", "n = 1", "--yes", check=False).returncode == 0, f"{what}: a deletion fails")
        promised(c.rows("SELECT n FROM t") == [[2]], f"{what}: the rows are wrong")
    print(f"{what}: {time.time() - began:.0f} s", flush=True)


def main():
    for token, restarts, keeps_leader in [it for it in itertools.product([None, "secret" * 8], [False, True], [False, True]) if it[1] != it[2] or it[0]]:
        what = f"with a token: {bool(token)}, the survivors restart: {restarts}, the leader survives: {keeps_leader}"
        cluster = Cluster(*FLAGS, "--etcd", "127.0.0.1:2379", token=token)
        cluster.spawn(["etcd", "--data-dir", f"{cluster.dir}/etcd"])
        with cluster as c:
            fill(c)
            leader = c.call("/v1/status")[1]["leader"]
            kept, *lost = sorted(c.role("coordinator"), key=lambda it: (it["name"] == leader) != keeps_leader)
            for node in [*lost, c.role("broker")[1]]:
                c.signal(node, signal.SIGKILL)
            for node in [kept, c.role("broker")[0]] * restarts:
                c.restart(node)
            time.sleep(15)
            status = c.cli("status", check=False)
            promised("baton node forget" in status.stdout + status.stderr, f"{what}: the status does not say what to do: {status.stdout[:300]} {status.stderr}")
            forgot = c.cli("node", "forget", c.role("broker")[1]["name"], check=False)
            promised(forgot.returncode == 0, f"{what}: the broker cannot be forgotten: {forgot.stderr}")
            works(c, what)


run(main)
