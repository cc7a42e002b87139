#!/usr/bin/env python3
"""Cached panels are all computed again after a pause in which their events were handed off, and on a restarted broker.

Promise: docs/concepts/caching.md: "Seals, handoffs and compaction leave a cached result alone", a panel that is refreshed within five minutes reads only
its new events, and a restarted broker "copies results from the others".

Cause: a cached partial could be brought up to date only from offsets that were still in the tail.

Right: such panels read no file and no tail, or come from the other broker. Every answer counts exactly the events below its offsets, also under row
filters, with late events and deletions, and while ingesters are killed and paused. PARTITIONS and SECONDS lengthen the part with faults.
"""
import collections
import random
import threading

from harness import *

PARTITIONS, SECONDS, TENANTS = int(os.environ.get("PARTITIONS", 12)), int(os.environ.get("SECONDS", 8)), 4


class Events:
    """What has been appended and deleted. Each batch has one `user`, whose rows can be deleted once they are saved."""

    def __init__(self, cluster):
        self.cluster, self.logs, self.deleted_at, self.user = cluster, [[] for _ in range(PARTITIONS)], {}, 0

    def append(self, partitions):
        self.user += 1
        for partition in random.sample(range(PARTITIONS), partitions):
            ages = [random.choice([0, 0, 0, 0, 700, random.randrange(2 * HOUR)]) for _ in range(3)]
            rows = [{"__time": now_ms() - age, "tenant": random.randrange(TENANTS), "k": random.randrange(5), "user": self.user, "v": random.getrandbits(30)} for age in ages]
            self.logs[partition] += rows
            self.cluster.append("t", rows, partition)

    def delete(self, user):
        status, reply = self.cluster.call("/v1/tables/t/delete", {"where": f'"user" = {user}'})
        need(status == 200, f"a deletion got {status} {reply}")
        self.deleted_at[user] = reply["version"]

    def check(self, tenant, window, reply):
        as_of, groups = reply["as_of"], collections.defaultdict(lambda: [0, 0])
        for partition, offset in as_of["offsets"]["t"].items():
            for row in self.logs[int(partition)][:offset]:
                if row["tenant"] == tenant and window[0] <= row["__time"] < window[1] and self.deleted_at.get(row["user"], 1e18) > as_of["version"]:
                    groups[row["k"]][0] += 1
                    groups[row["k"]][1] += row["v"]
        expected = [[key, *totals] for key, totals in sorted(groups.items())]
        promised(reply["rows"] == expected, f"at version {as_of['version']} tenant {tenant} got {reply['rows']}, not {expected}")


def main():
    flags = ["--brokers", "2", "--ingesters", "3", "--threads", "2", "--seal-lag", "4s", "--seal-rows", "20"]
    with Cluster(*flags, token="a" * 32) as cluster:
        columns = dict.fromkeys(["tenant", "k", "user", "v"], "long")
        cluster.create("t", columns, source={"partitions": PARTITIONS}, tuning="off")
        events, answers, start = Events(cluster), [], now_ms() // HOUR * HOUR - HOUR
        tokens = [cluster.call("/v1/users", {"name": f"u{tenant}"})[1]["token"] for tenant in range(TENANTS)]
        for tenant in range(TENANTS):
            cluster.cli("user", "grant", f"u{tenant}", "t", "read", "--where", f"tenant = {tenant}")
        first, second = cluster.role("broker")

        def ask(broker, tenant, window, token=None, explain="", **fields):
            times = "__time >= MILLIS_TO_TIMESTAMP({}) AND __time < MILLIS_TO_TIMESTAMP({})".format(*window)
            query = f"{explain}SELECT k, COUNT(*), SUM(v) FROM t WHERE {times} {'' if token else f'AND tenant = {tenant}'} GROUP BY 1 ORDER BY 1"
            status, reply = call(broker["url"] + "/v1/sql", {"query": query, **fields}, headers={"Authorization": f"Bearer {token or cluster.token}"})
            need(status == 200, f"{query} got {status} {reply}")
            return reply

        def refresh_all(broker, **fields):
            window = start, now_ms() // 1000 * 1000
            for tenant in range(TENANTS):
                whole, own = ask(broker, tenant, window, **fields), ask(broker, tenant, window, tokens[tenant], **fields)
                answers.append((tenant, window, whole))
                if own["as_of"]["version"] == whole["as_of"]["version"]:
                    answers.append((tenant, window, {**whole, "rows": own["rows"]}))

        def stream(seconds, *brokers):
            end = time.time() + seconds
            while time.time() < end:
                events.append(PARTITIONS // 3)
                for broker in brokers:
                    refresh_all(broker)
                    refresh_all(broker, cache=False)
                time.sleep(0.1)

        def has_handed_off(offsets):
            stream(1)
            return all(tail["cut"] > offsets[partition] for partition, tail in cluster.call("/v1/tables/t/offsets")[1].items())

        stream(5, first)
        need(until(lambda: has_handed_off(answers[-1][2]["as_of"]["offsets"]["t"]), 120), "no handoff came")
        for tenant in range(TENANTS):
            plan = str(ask(first, tenant, (start, now_ms() // 1000 * 1000), explain="EXPLAIN ANALYZE ")["rows"])
            promised("cache: all but the newest rows" in plan and "raw: 0 files, 0 tails" in plan, f"after a pause and a handoff, a panel was answered by {plan}")
        refresh_all(first)

        cluster.restart(second)
        need(until(lambda: call(second["url"] + "/ready")[0] == 200), "the broker did not come back")
        plans = [str(ask(second, tenant, (start, now_ms()), explain="EXPLAIN ANALYZE ")["rows"]) for tenant in range(TENANTS)]
        promised(any("borrowed:" in plan for plan in plans), f"the restarted broker answered by {plans[0]}")

        for fault in range(max(SECONDS // 4, 2)):
            ingester = cluster.role("ingester")[fault % 3]
            if cluster.sql("SELECT COUNT(*) FROM t", max_lag_ms=0)[0] == 200:
                events.delete(events.user)
            if fault % 2:
                cluster.restart(ingester)
            else:
                cluster.signal(ingester, signal.SIGSTOP)
                threading.Timer(random.uniform(0.5, 3.5), cluster.signal, [ingester, signal.SIGCONT]).start()
            stream(4, first, second)
        for answer in answers:
            events.check(*answer)


run(main)
