#!/usr/bin/env python3
"""Joins and windows on the servers give right answers while one server after another is killed or paused. Usage: promise_large_joins.py [SEED [SECONDS]]

This is a check, not one bug: it exits with 0 if Q31 of ../PROMISES.md held. Every table has two copies, so no query may fail either.
"""
import collections
import random
import signal
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from _large_joins import QUERIES, in_order, load
from harness import Cluster, need, promised, run, until

SEED, SECONDS = (int(it) for it in [*sys.argv[1:], *[random.randrange(10**6), 90][len(sys.argv) - 1 :]])


def main():
    with Cluster("--servers", "4", "--threads", "2", "--file-rows", "200000") as cluster:
        oracle = load(cluster, 2_000_000)
        expected = {sql: in_order(oracle.execute(sql).fetchall()) for sql in QUERIES}
        need(until(lambda: cluster.call("/v1/status")[1]["settled"], 120), "the cluster does not settle")
        end, counts = time.time() + SECONDS, collections.Counter()

        def ask(draw):
            while time.time() < end:
                sql = draw.choice(QUERIES)
                status, reply = cluster.sql(sql, timeout_ms=110_000, cache=False)
                counts["answers"] += promised(status == 200 and in_order(reply["rows"]) == expected[sql], f"seed {SEED}: {sql} gives {reply}")

        def disturb(draw):
            while time.time() < end:
                server, fault = draw.choice(cluster.role("server")), draw.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP])
                cluster.signal(server, fault)
                time.sleep(draw.uniform(0, 4))
                if fault == signal.SIGKILL:
                    cluster.restart(server)
                else:
                    cluster.signal(server, signal.SIGCONT)
                counts[fault.name] += 1
                time.sleep(draw.uniform(2, 4))

        with ThreadPoolExecutor() as pool:
            for task in [pool.submit(work, random.Random(SEED + nth)) for nth, work in enumerate([disturb, ask, ask, ask])]:
                task.result()
        lines = urllib.request.urlopen(cluster.url + "/metrics").read().decode().splitlines()
        retries = need([line for line in lines if line.startswith("baton_broker_stage_retries_total")], "no fault met a stage")
        print(f"seed {SEED}: {dict(counts)}, {retries}")


run(main)
