"""A table with a short retention, which is dropped and created again every minute: its client, and its rules.

With Kafka it is written in transactions, of which some are aborted, so that its offsets have holes.
"""

import itertools
import json
import math

from .. import web
from ..data import SECOND
from ..model import millis
from ..table import now_ms
from ..waiting import wait

RETENTION_MS, LIFETIME_MS = 15 * SECOND, 60 * SECOND
# The documents name no delay for expiry. Rows are taken never to expire if so many answers in a row have some that are so late.
OVERDUE_MS, OVERDUE_ANSWERS = 30 * SECOND, 20
COLUMNS = [dict(name="__time", type="timestamp"), dict(name="id", type="long")]


class ExpiringTable:
    """A generation is the table from one creation to the next drop. Every event has an `id` of its own."""

    def __init__(self, cluster, record, rng, name, topics=None):
        self.cluster, self.record, self.rng, self.name, self.topics = cluster, record, rng, name, topics
        self.ids, self.generation, self.sent = itertools.count(), -1, 0
        self.has_lost_a_reply = False

    def run(self, stop):
        while not stop.is_set():
            self.create()
            end = now_ms() + LIFETIME_MS
            while now_ms() < end and not stop.wait(.5):
                self.send([self.rng.randrange(RETENTION_MS) for _ in range(5)])
                self.ask()
            self.insist("DELETE", f"/v1/tables/{self.name}", None, (200, 404))
            self.ask(is_dropped=True)

    def create(self, retention_ms=RETENTION_MS):
        self.generation, self.sent = self.generation + 1, 0
        if self.has_lost_a_reply:  # That drop or append may yet arrive, and must not hit this generation.
            self.name, self.has_lost_a_reply = f"expiring{self.generation}", False
        source = dict(partitions=1)
        if self.topics:
            source = dict(kafka=self.cluster.addresses("kafka"), topic=self.topic())
            self.topics.create(self.topic(), 1)
        file = dict(name=self.name, columns=COLUMNS, source=source, chunk="1s", retention=f"{retention_ms // SECOND}s")
        self.insist("POST", "/v1/tables", file, (200, 409))

    def topic(self):
        return f"{self.name}-{self.generation}"

    def send(self, ages_ms):
        events = [{"__time": now_ms() - age, "id": next(self.ids)} for age in ages_ms]
        start, first = self.record.now(), self.append([json.dumps(event).encode() for event in events])
        self.record.add("expiring events", start, table=self.name, generation=self.generation, events=events, first=first)

    def append(self, lines):
        """The first line's offset, or None if its transaction was aborted."""
        if self.topics:
            return self.topics.write_transaction(self.topic(), lines, commit=self.rng.random() < .7)
        path = f"/v1/tables/{self.name}/events?partition=0&producer=p&sequence={self.sent}"
        self.sent += len(lines)
        return self.insist("POST", path, b"\n".join(lines), (200,))["from"]

    def ask(self, is_dropped=False):
        start = self.record.now()
        status, reply = self.call("POST", "/v1/sql", dict(query=f"SELECT id FROM {self.name}", timeout_ms=2000))
        return self.record.add("expiring answer", start, table=self.name, generation=self.generation, is_dropped=is_dropped,
                               status=status, reply=reply)

    def insist(self, method, path, body, final_statuses):
        def attempt():
            status, reply = self.call(method, path, body)
            self.has_lost_a_reply |= status not in final_statuses
            return status in final_statuses and [reply]

        return wait(f"{path} is answered", attempt)[0]

    def call(self, method, path, body):
        return web.call(self.rng.choice(self.cluster.brokers), path, body, timeout=30, method=method)


def check(history, counts):
    """Each answer has every committed event below its offset once. Only old events may be absent, and they stay absent."""
    for (table, _), entries in by_generation(history).items():
        batches = [e for e in entries if e["kind"] == "expiring events" and e["first"] is not None]
        counts["aborted transactions"] += sum(e["kind"] == "expiring events" and e["first"] is None for e in entries)
        expired, overdue_answers = set(), 0
        for e in entries:
            if e["kind"] != "expiring answer" or e["status"] != 200:
                continue
            if e["is_dropped"]:
                yield "expiry", e, "a dropped table answers"
                continue
            as_of, ids = e["reply"]["as_of"], [row[0] for row in e["reply"]["rows"]]
            ages = {event["id"]: millis(as_of["now"]) - event["__time"] for batch in batches
                    for offset, event in enumerate(batch["events"], batch["first"]) if offset < as_of["offsets"][table].get("0", 0)}
            absent = ages.keys() - set(ids)
            is_overdue = any(ages.get(i, math.inf) > RETENTION_MS + OVERDUE_MS for i in ids)
            overdue_answers = overdue_answers + 1 if is_overdue else 0
            for wrong, what in [(len(ids) - len(set(ids)), "rows are there twice"),
                                (set(ids) - ages.keys(), "were aborted, not yet saved, or dropped with an earlier table"),
                                ({i for i in absent if ages[i] <= RETENTION_MS}, "are gone within their retention"),
                                (expired & set(ids), "are back after their expiry"),
                                (overdue_answers == OVERDUE_ANSWERS and ids[:3], "and others do not expire")]:
                if wrong:
                    yield "expiry", e, f"{wrong} {what}"
            expired |= absent
            counts["answers from a table whose rows expire"] += 1
        counts["expired rows"] += len(expired)


def by_generation(history):
    generations = {}
    for e in history:
        if e["kind"] in ("expiring events", "expiring answer"):
            generations.setdefault((e["table"], e["generation"]), []).append(e)
    return generations
