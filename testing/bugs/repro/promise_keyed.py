"""Promise: every answer of a table with a key is a plain model's at the offsets that it names, while nodes fail under load (KY1 to KY3).
Cause: none is known. This is a check.
Right: as promised, for changes from Kafka, records without a value and loads, which each show whole or not at all.
A seed and the seconds of load may be given as arguments."""
import itertools
import json
import random
import signal
import sys
import threading
import time
from collections import Counter

from _durable import Kafka
from confluent_kafka import Producer
from harness import HASTY, Cluster, call, need, promised, run, until

SEED, SECONDS = (int(sys.argv[at]) if len(sys.argv) > at else usual for at, usual in ((1, 1), (2, 60)))
KEYS, PARTITIONS, OWNERS = 3_000, 3, 5
# `spread` has distinct versions, on any partition, and takes loads. The others have each key on one partition, and records without a value.
TABLES = {"spread": {"version": "v", "deleted": "op = 'd'"}, "tied": {"version": "v", "deleted": "op = 'd'"}, "plain": {}}


def by_owner(live, summed):
    groups = itertools.groupby(sorted(live, key=lambda row: row["owner"]), lambda row: row["owner"])
    return [[owner, *summed(list(rows))] for owner, rows in groups]


QUERIES = {
    "SELECT id, budget FROM {}": lambda live: [[row["id"], row["budget"]] for row in live],
    "SELECT owner, COUNT(*), SUM(budget), MAX(budget) FROM {} GROUP BY 1":
        lambda live: by_owner(live, lambda rows: (len(rows), sum(it["budget"] for it in rows), max(it["budget"] for it in rows))),
    "SELECT COUNT(*) FROM {}_view WHERE budget < 300000": lambda live: [[sum(row["budget"] < 300_000 for row in live)]],
    "SELECT id, SUM(budget) FROM {} WHERE owner = 1 GROUP BY 1": lambda live: [[row["id"], row["budget"]] for row in live if row["owner"] == 1],
    "SELECT budget FROM {} WHERE id IN (1, 2, 3)": lambda live: [[row["budget"]] for row in live if row["id"] in (1, 2, 3)],
    "SELECT owner, SUM(cost) FROM facts JOIN {} USING (id) GROUP BY 1": lambda live: by_owner(live, lambda rows: [sum(2 * it["id"] for it in rows)]),
}


class Record:
    """What was sent and what came back."""

    def __init__(self, c, kafka):
        self.c, self.kafka, self.running = c, kafka, True
        self.sent = {table: [[] for _ in range(PARTITIONS)] for table in TABLES}
        self.loads, self.answers, self.errors, self.serial = [], [], Counter(), itertools.count()

    def change(self, dice, table):
        serial = next(self.serial)
        version = (serial + dice.randrange(20_000)) * 10**7 + serial if table == "spread" else serial // 20_000 + dice.randrange(3)
        return {"id": int(KEYS ** dice.random()), "v": version, "op": dice.choice("uuuuud"), "owner": dice.randrange(OWNERS), "budget": dice.randrange(10**6)}

    def produce(self, dice):
        producer = Producer({**self.kafka.config, "enable.idempotence": True})
        while self.running:
            for table in list(TABLES) * 40:
                row = self.change(dice, table)
                partition = dice.randrange(PARTITIONS) if table == "spread" else row["id"] % PARTITIONS
                has_value = table == "spread" or dice.random() > 0.15
                producer.produce(table, json.dumps(row).encode() if has_value else None, str(row["id"]), partition=partition)
                self.sent[table][partition].append(row if has_value else {"id": row["id"]})
            need(producer.flush(60) == 0, "Kafka did not take the changes")
            time.sleep(0.05)

    def load(self, dice):
        while self.running:
            load = {"rows": [self.change(dice, "spread") for _ in range(1_500)], "began": time.time(), "ended": float("inf")}
            self.loads.append(load)
            path = self.c.file(f"{len(self.loads)}.ndjson", "".join(json.dumps(row) + "\n" for row in load["rows"]))
            # Its versions make a second load of the same rows change nothing.
            need(until(lambda path=path: self.c.cli("load", "spread", path, check=False).returncode == 0, 120, 1), "a load never succeeded")
            load["ended"] = time.time()
            time.sleep(4)

    def ask(self, url, table, query):
        began = time.time()
        status, reply = call(url + "/v1/sql", {"query": query.format(table)})
        if status == 200:
            offsets = [reply["as_of"]["offsets"].get(table, {}).get(str(partition), 0) for partition in range(PARTITIONS)]
            self.answers.append((sum(offsets), offsets, table, query, began, time.time(), sorted(reply["rows"])))
        else:
            self.errors[f"{status} {str(reply)[:90]}"] += 1
        return status == 200 and offsets == list(map(len, self.sent[table]))

    def read(self, dice):
        while self.running:
            self.ask(dice.choice(self.c.role("broker"))["url"], dice.choice(list(TABLES)), dice.choice(list(QUERIES)))
            time.sleep(0.03)

    def fail(self, dice):
        while self.running:
            node = dice.choice(self.c.role(dice.choice(["server", "server", "server", "coordinator", "broker"])))
            if dice.random() < 0.3:
                self.c.signal(node, signal.SIGSTOP)
                time.sleep(dice.uniform(1, 6))
                self.c.signal(node, signal.SIGCONT)
            else:
                self.c.restart(node, wipe=node["role"] == "server" and dice.random() < 0.4)
            until(lambda node=node: call(node["url"] + "/ready")[0] == 200, 60)
            time.sleep(dice.uniform(1, 4))

    def judge(self, table):
        def apply(winners, rows):
            for row in rows:
                old = winners.get(row["id"])
                if "v" not in row:
                    winners.update({row["id"]: {"v": old["v"]}} if old else {})
                elif not old or not TABLES[table] or row["v"] >= old["v"]:
                    winners[row["id"]] = row
            return winners

        loads, loaded = self.loads if table == "spread" else [], [{}]
        for load in loads:
            loaded.append(apply(dict(loaded[-1]), load["rows"]))
        winners, read = {}, [0] * PARTITIONS
        for _, offsets, _, query, began, ended, rows in sorted(answer for answer in self.answers if answer[2] == table):
            promised(all(map(int.__le__, read, offsets)), f"{table} was read at {read} and at {offsets}")
            for sent, start, end in zip(self.sent[table], read, offsets, strict=True):
                apply(winners, sent[start:end])
            read = offsets
            possible = loaded[sum(load["ended"] < began for load in loads):sum(load["began"] < ended for load in loads) + 1]
            is_live = lambda row: "op" in row and not (TABLES[table] and row["op"] == "d")
            right = (sorted(QUERIES[query](list(filter(is_live, apply(dict(winners), it.values()).values())))) for it in possible)
            promised(rows in right, f"{query.format(table)} at {offsets} gave {str(rows)[:200]}")


def main():
    with Cluster(*HASTY, "--servers", "3", "--brokers", "2", "--coordinators", "2") as c:
        record = Record(c, kafka := Kafka(c))
        columns = [{"name": name, "type": "string" if name == "op" else "long"} for name in ("id", "v", "op", "owner", "budget")]
        for table, fields in TABLES.items():
            kafka.create(table, PARTITIONS)
            source = {"kafka": kafka.address, "topic": table}
            c.cli("table", "create", "-", stdin=json.dumps({"name": table, "key": ["id"], "columns": columns, "source": source, **fields}))
            c.rows(f"CREATE VIEW {table}_view AS SELECT * FROM {table}")
        c.create("facts", {"id": "long", "cost": "long"})
        c.load("facts", [{"__time": 1_700_000_000_000, "id": n % KEYS, "cost": n % KEYS} for n in range(2 * KEYS)])
        works = [record.produce, record.load, record.fail, *[record.read] * 4]
        threads = [threading.Thread(target=work, args=[random.Random(SEED * 100 + number)]) for number, work in enumerate(works)]
        for thread in threads:
            thread.start()
        time.sleep(SECONDS)
        record.running = False
        for thread in threads:
            thread.join()
        for table, query in itertools.product(TABLES, QUERIES):
            promised(until(lambda table=table, query=query: record.ask(c.url, table, query), 60), f"{table} never caught up")
        need(len(record.answers) > 200, f"only {len(record.answers)} answers came")
        for table in TABLES:
            record.judge(table)
        print(f"{len(record.answers)} answers, {next(record.serial)} changes, {len(record.loads)} loads; errors: {dict(record.errors)}")


run(main)
