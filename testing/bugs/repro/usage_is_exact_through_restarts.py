#!/usr/bin/env python3
"""Holds `sys.usage` and the history of `sys.queries` against what clients sent and what the kernel counted, while brokers come and go.

Promise: docs/guides/usage.md: counts are exact but for what a killed broker had not saved, CPU time includes work that gave no answer,
and slow and failed queries outlast their broker. docs/guides/erasure.md: their texts go after `--query-log-retention`.
Cause: none so far.
Right: the counts equal the clients' own, and the CPU time is within a fifth of what the nodes' processes used beyond their idling.
"""
import collections
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from _access_kit import ADMIN, KEY, SMALL, cpu_seconds, grant, make_events, new_user
from harness import Cluster, call, need, promised, run, until

PANEL = "SELECT COUNT(*) FROM events WHERE advertiser = %s"
DEAR = "SELECT COUNT(*) FROM events WHERE MD5(MD5(visitor || '{}')) < '0'"
SECRET = "ann.secret@example.com"


def main():
    with Cluster(*SMALL, "--brokers", "2", "--usage-interval", "1s", "--usage-memory", "1MiB", token=ADMIN) as c:
        make_events(c)
        new_user(c, "portal")
        grant(c, "portal", "events", ["read"])
        first, second = c.role("broker")
        sent, errors = collections.Counter(), collections.Counter()

        def ask(broker, subject, query, **fields):
            headers = {"Authorization": f"Bearer {KEY.token('portal', subject)}"}
            status = call(f"{broker['url']}/v1/sql", {"query": query, **fields}, headers=headers, timeout=120)[0]
            return subject, status

        def count(outcomes):
            for subject, status in outcomes:
                sent[subject] += 1
                errors[subject] += status != 200

        def refresh(broker, times):
            query = lambda n: PANEL % n if n % 7 else "SELECT nothing FROM events"
            with ThreadPoolExecutor(4) as pool:
                count(pool.map(lambda n: ask(broker, f"s{n * n % 61}", query(n)), range(times)))

        def is_exact():
            rows = c.rows("SELECT subject, SUM(queries), SUM(errors) FROM sys.usage WHERE user_name = 'portal' GROUP BY 1")
            return {subject: counts for subject, *counts in rows} == {it: [sent[it], errors[it]] for it in sent}

        def restart(broker, *flags):
            broker["argv"] = [*broker["argv"], *flags]
            c.restart(broker)
            need(until(lambda: call(f"{broker['url']}/ready")[0] == 200, 60), "a broker did not come back")

        refresh(first, 200)
        refresh(second, 200)
        with psycopg.connect(host="127.0.0.1", user="portal", password=KEY.token("portal", "pg"), autocommit=True) as session:
            for n in range(20):
                session.execute(PANEL, [n], prepare=n % 2 == 0).fetchall()
                sent["pg"] += 1
        promised(until(is_exact, 120), "the counts of two brokers are not those of the clients")

        used = lambda: sum(cpu_seconds(node["pid"]) for node in c.nodes)

        def cores_now():
            before, began = used(), time.time()
            time.sleep(1.5)
            return (used() - before) / (time.time() - began)

        idle_cores = min(cores_now() for _ in range(3))

        def check_cpu(subject, status, condition, **fields):
            outcomes, before, began = [], used(), time.time()
            while used() - before < 4:
                outcomes.append(ask(second, subject, DEAR.format(len(outcomes)) + condition, **fields))
            spent = used() - before - idle_cores * (time.time() - began)
            need(set(outcomes) == {(subject, status)}, f"the dear queries got {outcomes}")
            count(outcomes)
            charged = lambda: c.rows(f"SELECT COALESCE(SUM(cpu_us), 0) / 1e6 FROM sys.usage WHERE subject = '{subject}'")[0][0]
            promised(until(lambda: charged() > 0.8 * spent, 60, 1) and charged() < 1.2 * spent, f"{subject}: {charged()} s are charged of {spent}")

        check_cpu("answered", 200, "")
        check_cpu("late", 504, " OR MD5(REPEAT(visitor, 300)) = ''", timeout_ms=150)

        count([ask(second, "s0", f"SELECT '{SECRET}' FROM nothing")])
        refresh(second, 50)
        c.signal(second, signal.SIGTERM)
        need(until(lambda: not c.alive(second), 60), "a broker did not stop")
        promised(is_exact(), "a broker that was stopped has lost counts")
        failed = "SELECT COUNT(*) FROM sys.queries WHERE user_name = 'portal' AND query LIKE '%nothing' AND query LIKE '%@%'"
        promised(c.rows(failed) == [[1]], "a failed query went with its broker")

        restart(second)
        refresh(second, 50)
        promised(until(is_exact, 120), "the counts are wrong after a restart")
        restart(second, "--query-log-retention", "2s")
        refresh(second, 50)
        promised(until(is_exact, 120), "the counts are wrong after a kill")
        has_secret = lambda: subprocess.run(["grep", "-rqF", SECRET, f"{c.dir}/c/deep"], check=False).returncode == 0
        time.sleep(2)
        promised(until(lambda: not has_secret(), 60), "deep storage keeps a query's text beyond its retention")


run(main)
