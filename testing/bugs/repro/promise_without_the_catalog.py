#!/usr/bin/env python3
"""Tries A13 and A13a of ../PROMISES.md under load, while etcd comes and goes, and brokers and coordinators pause and restart.

This is a check, not one bug. It records the version of every answer and of every acknowledged change, and exits with 0 if no answer
is older than one of those that had come before it was asked for. Its one argument is a seed.
"""
import bisect
import itertools
import random
import signal
import sys
import threading
import time

from _durable import SMALL, events, try_append
from harness import Cluster, call, need, promised, run

MAX_STALE_S = 2
ROUNDS = 14
COORDINATORS = globals().get("COORDINATORS", 2)


def inflict(cluster, etcd, rng):
    """One outage of etcd, which begins just after a node has missed some commits. Returns when it began and ended."""
    behind, victim = (rng.choice(cluster.role("broker") + cluster.role("coordinator")) for _ in range(2))
    time.sleep(rng.uniform(1.5, 3))
    cluster.signal(behind, signal.SIGSTOP)
    time.sleep(rng.uniform(0.2, 1))
    etcd.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    cluster.signal(behind, signal.SIGCONT)
    fault = rng.choice(["none", "pause", "restart"])
    if fault == "pause":
        cluster.signal(victim, signal.SIGSTOP)
    elif fault == "restart":
        cluster.restart(victim)
    time.sleep(rng.uniform(1, 4))
    ended = time.monotonic()
    etcd.send_signal(signal.SIGCONT)
    cluster.signal(victim, signal.SIGCONT)
    return began, ended


def main():
    cluster = Cluster(*SMALL, "--etcd", "127.0.0.1:2379", "--brokers", "3", "--coordinators", str(COORDINATORS), "--max-stale", f"{MAX_STALE_S}s")
    etcd, rng = cluster.spawn(["etcd", "--data-dir", f"{cluster.dir}/etcd"]), random.Random("".join(sys.argv[1:]))
    with cluster:
        cluster.create("t", {"n": "long"})
        table, urls = cluster.create("changing", {}), [node["url"] for node in cluster.role("broker")]
        shown, answers, is_over = [], [], threading.Event()

        def ask(url, allow_stale):
            asked = time.monotonic()
            status, reply = call(f"{url}/v1/sql", {"query": "SELECT COUNT(*) FROM t", "allow_stale": allow_stale})
            if promised(status in (0, 200, 503), f"a query got {status} {reply}") and status == 200:
                is_old = any("cannot tell" in entry["reason"] for entry in reply["stale"])
                promised(allow_stale or not is_old, "an answer is of an old version, which its query did not allow")
                promised(reply["rows"] == [[sum(reply["as_of"]["offsets"]["t"].values())]], f"a wrong count: {reply}")
                answers.append((asked, time.monotonic(), reply["as_of"]["version"], is_old))
                if not is_old:
                    shown.append((time.monotonic(), reply["as_of"]["version"]))

        def change(url):
            status, reply = call(f"{url}/v1/tables/changing", {**table, "replicas": random.choice([1, 2])}, method="PUT")
            if status == 200:
                shown.append((time.monotonic(), reply["version"]))

        def repeat(pause, action, *arguments):
            while not is_over.wait(pause):
                action(*arguments)

        clients = [(0.01, ask, url, allow_stale) for url in urls for allow_stale in (False, False, True)]
        clients += [(0.2, change, url) for url in urls] + [(0.05, try_append, cluster, events(0, 5))]
        threads = [threading.Thread(target=repeat, args=client, daemon=True) for client in clients]
        for thread in threads:
            thread.start()
        outages = [inflict(cluster, etcd, rng) for _ in range(ROUNDS)]
        need(all(thread.is_alive() for thread in threads), "a client has failed")
        is_over.set()
        for thread in threads:
            thread.join()

    times, versions = zip((0, 0), *sorted(shown), strict=True)
    newest = list(itertools.accumulate(versions, max))
    for asked, _, version, is_old in answers:
        needed = newest[bisect.bisect(times, asked - MAX_STALE_S * is_old) - 1]
        promised(version >= needed, f"an answer{' that says it is old' * is_old} is of version {version}, after {needed} had been shown")
    meanwhile = [is_old for asked, answered, _, is_old in answers if any(began < asked and answered < ended for began, ended in outages)]
    print(f"{len(answers)} answers; without etcd, {meanwhile.count(False)} were current and {meanwhile.count(True)} old")
    promised(meanwhile.count(False) > 100 and meanwhile.count(True) > 100, "too few queries were answered without etcd")


run(main)
