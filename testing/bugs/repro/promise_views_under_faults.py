#!/usr/bin/env python3
"""Checks V6 to V8 of PROMISES.md. Clients append, replace, delete and read materialized views, while nodes die and pause.

    promise_views_under_faults.py [SEED] [SECONDS]

Each answer comes with the version and the offsets that its view names, and must be what a model in Python has there.
"""
import collections
import itertools
import json
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _corrections_kit import SMALL, START, within
from harness import HOUR, Cluster, call, need, promised, run, until

HOURS, PARTITIONS, KEYS = 12, 2, "abcd"
VIEWS = {
    "by_key": "SELECT DATE_TRUNC('hour', __time) AS __time, k, COUNT(*) AS n, SUM(v) AS v FROM t GROUP BY 1, 2",
    "by_owner": "SELECT DATE_TRUNC('hour', t.__time) AS __time, owner AS k, COUNT(*) AS n, SUM(v) AS v "
                "FROM t JOIN owners USING (k) GROUP BY 1, 2",
}


class Clients:
    def __init__(self, c, seed, seconds):
        self.c, self.seed, self.end, self.keys = c, seed, time.time() + seconds, itertools.count()
        self.logs, self.changes, self.answers = [[] for _ in range(PARTITIONS)], [], []

    def rounds(self, pause):
        while time.time() < self.end:
            yield
            time.sleep(pause)

    def once(self, path, body, **headers):
        return call(random.choice(self.c.role("broker"))["url"] + path, body, headers=headers, timeout=60)

    def surely(self, path, body):
        key, replies = {"Idempotency-Key": str(next(self.keys))}, []
        until(lambda: replies.append(self.once(path, body, **key)) or replies[-1][0] == 200, 180)
        need(replies[-1][0] == 200, f"{path} {body} got {replies[-1]}")
        return replies[-1][1]

    def change(self, sql, *effect):
        self.changes.append((self.surely("/v1/sql", {"query": sql})["rows"][0][2], *effect))

    def append(self):
        draw, ids = random.Random(self.seed), itertools.count()
        for _ in self.rounds(0.05):
            partition, hour = draw.randrange(PARTITIONS), draw.randrange(HOURS) if draw.random() < 0.2 else HOURS - 1
            events = [{"__time": START + hour * HOUR + draw.randrange(HOUR), "id": next(ids), "k": draw.choice(KEYS), "v": draw.randrange(99)}
                      for _ in range(20)]
            self.surely(f"/v1/tables/t/events?partition={partition}", "".join(json.dumps(it) + "\n" for it in events).encode())
            self.logs[partition] += events

    def correct(self):
        """Each correction names events that are saved, so its effect does not depend on the moment at which it reads."""
        draw = random.Random(self.seed + 1)
        for _ in self.rounds(0.2):
            hour = draw.choice([HOURS - 1, draw.randrange(HOURS)])
            interval = within(START + hour * HOUR, START + (hour + 1) * HOUR)
            saved = [it for [it] in self.surely("/v1/sql", {"query": f"SELECT id FROM t WHERE {interval}"})["rows"]]
            ids = draw.sample(saved, min(3, len(saved))) + [-1]
            listed, kind = f"id IN ({str(ids)[1:-1]})", draw.choice(["raise", "raise", "delete", "move"])
            if kind == "raise":
                self.change(f"REPLACE INTO t OVERWRITE WHERE {interval} SELECT __time, id, k, "
                            f"CASE WHEN {listed} THEN v + 1000 ELSE v END AS v FROM t WHERE {interval}", kind, ids)
            elif kind == "delete":
                self.change(f"DELETE FROM t WHERE {listed}", kind, ids)
            else:
                key, owner = draw.choice(KEYS), draw.choice("XYZ")
                self.change(f"INSERT INTO owners (k, owner) VALUES ('{key}', '{owner}')", kind, {key: owner})

    def read(self, name):
        status, reply = self.once("/v1/sql", {"query": f"""
            SELECT s.version, s.offsets, (TIMESTAMP_TO_MILLIS(v.__time) - {START}) / {HOUR}, k, n, v.v
            FROM sys.materialized_views s LEFT JOIN {name} v ON TRUE WHERE table_name = '{name}'"""})
        if status == 200:
            version, offsets = reply["rows"][0][:2]
            self.answers.append((name, version, json.loads(offsets)["t"], sorted(it[2:] for it in reply["rows"] if it[3])))
        return status == 200

    def keep_reading(self):
        for _, name in zip(self.rounds(0.05), itertools.cycle(VIEWS)):
            self.read(name)

    def model(self, name, version, offsets):
        owners, raised, deleted = dict.fromkeys(KEYS, "X"), collections.Counter(), set()
        for _, kind, what in (it for it in self.changes if it[0] <= version):
            {"raise": raised, "delete": deleted, "move": owners}[kind].update(what)
        groups = collections.defaultdict(list)
        for event in (it for log, end in zip(self.logs, offsets) for it in log[:end] if it["id"] not in deleted):
            key = event["k"] if name == "by_key" else owners[event["k"]]
            groups[(event["__time"] - START) // HOUR, key].append(event["v"] + 1000 * raised[event["id"]])
        return sorted([*group, len(values), sum(values)] for group, values in groups.items())


def main():
    seed, seconds = [*map(int, sys.argv[1:]), *(1, 15)[len(sys.argv) - 1:]]
    draw = random.Random(seed)
    with Cluster(*SMALL, "--brokers", "2", "--rollback-window", "2s") as c:
        c.create("t", {"id": "long", "k": "string", "v": "long"})
        c.cli("table", "create", "-", stdin=json.dumps(
            {"name": "owners", "key": ["k"], "columns": [{"name": it, "type": "string"} for it in ("k", "owner")]}))
        c.rows("INSERT INTO owners (k, owner) VALUES " + ", ".join(f"('{it}', 'X')" for it in KEYS))
        for name, query in {**VIEWS, "above": "SELECT __time, SUM(v) AS v FROM by_key GROUP BY 1"}.items():
            c.rows(f"CREATE MATERIALIZED VIEW {name} WITH (every = '1s') AS {query}")
        clients = Clients(c, seed, seconds)
        with ThreadPoolExecutor() as pool:
            running = [pool.submit(it) for it in (clients.append, clients.correct, clients.keep_reading)]
            for _, role in zip(clients.rounds(0), itertools.cycle(["broker", "server", "coordinator", "ingester"])):
                time.sleep(draw.uniform(1, 3))
                node = draw.choice(c.role(role))
                if draw.random() < 0.7:
                    c.restart(node)
                else:
                    c.signal(node, signal.SIGSTOP)
                    time.sleep(draw.uniform(0.5, 4))
                    c.signal(node, signal.SIGCONT)
            for it in running:
                it.result()

        # Without any help, all views must come to have everything.
        ends = [len(log) for log in clients.logs]
        behind = {"query": "SELECT COUNT(*) FROM sys.materialized_views WHERE NOT is_level"}
        for name in VIEWS:
            def has_all(name=name):
                is_level = clients.surely("/v1/sql", behind)["rows"] == [[0]]
                return clients.read(name) and is_level and clients.answers[-1][2][:PARTITIONS] == ends
            promised(until(has_all, 180, 0.5), f"{name} has not caught up")
        total = sum(it[3] for it in clients.model("by_key", float("inf"), ends))
        promised(until(lambda: clients.surely("/v1/sql", {"query": "SELECT SUM(v) FROM above"})["rows"] == [[total]], 60), "the view above is wrong")
        states = {json.dumps(it): it for it in clients.answers}.values()
        for name, version, offsets, rows in states:
            wanted = clients.model(name, version, offsets)
            promised(rows == wanted, f"{name} at {version} {offsets} has {[it for it in rows if it not in wanted]}, "
                                     f"and lacks {[it for it in wanted if it not in rows]}")
        for name in VIEWS:
            versions = [it[1] for it in clients.answers if it[0] == name]
            promised(versions == sorted(versions), f"{name} has gone backwards")
        print(f"{sum(ends)} events, {len(clients.changes)} changes, {len(clients.answers)} answers, {len(states)} states of views")


run(main)
