"""A second table, which has a short retention and is dropped and made again: its client, and its judge.

With Kafka it is written in transactions, of which some are aborted, so its offsets have holes.
"""

import itertools
import json
import time
from math import inf

from record import call, to_ms, wall_ms
from workload import SECOND

RETENTION, LIFETIME = 15 * SECOND, 60 * SECOND
EXPIRY_PATIENCE = 30 * SECOND  # The documents name no delay. This tells "soon" from "never".
COLUMNS = [{"name": "__time", "type": "timestamp"}, {"name": "id", "type": "long"}]


class ShortLived:
    def __init__(self, workload, log):
        self.workload, self.log, self.record = workload, log, workload.record
        self.rng, self.ids = workload.random("short-lived"), itertools.count()

    def run(self):
        name = "brief"
        for life in itertools.count():
            began = self.record.now()
            self.live(name, life)
            if self.workload.stopping.is_set():
                return
            if self.workload.last_doubt >= began:  # A drop or an append may yet arrive, and must not hit the next life.
                name = f"brief{life}"

    def live(self, name, life):
        stream, source = self.log.stream(name, life)
        table = {"name": name, "columns": COLUMNS, "source": source, "chunk": "1s", "retention": f"{RETENTION // SECOND}s"}
        self.insist("POST", "/v1/tables", table, already=409)
        end, sent = wall_ms() + LIFETIME, 0
        while wall_ms() < end and not self.workload.stopping.wait(0.5):
            events = [{"__time": wall_ms() - self.rng.randrange(RETENTION), "id": next(self.ids)} for _ in range(5)]
            start, first = self.record.now(), self.log.commit(self.rng, stream, sent, list(map(json.dumps, events)))
            self.record.add("short send", start, life=life, events=events, first=first)
            sent += len(events)
            self.ask(name, life)
        self.insist("DELETE", f"/v1/tables/{name}", None, already=404)
        self.ask(name, life, dropped=True)

    def insist(self, method, path, body, already):
        while self.call(method, path, body)[0] not in (200, already):
            self.workload.last_doubt = self.record.now()
            time.sleep(0.2)

    def ask(self, name, life, dropped=False):
        start = self.record.now()
        code, reply = self.call("POST", "/v1/sql", {"query": f"SELECT id FROM {name}", "timeout_ms": 2000})
        self.record.add("short answer", start, table=name, life=life, dropped=dropped, code=code, reply=reply)

    def call(self, method, path, body):
        return call(self.rng.choice(self.workload.cluster.of("broker")).http, method, path, body)


def check(kinds, fail):
    """Each answer has every committed event below its offset once, but for old ones, which go and stay gone."""
    expired, overdue_in_a_row = set(), 0
    for answer in (answer for answer in kinds["short answer"] if answer["code"] == 200):
        if answer["dropped"]:
            fail("expiry", answer, "a dropped table answers")
            continue
        as_of, ids = answer["reply"]["as_of"], [row[0] for row in answer["reply"]["rows"]]
        sends = [send for send in kinds["short send"] if send["life"] == answer["life"] and send["first"] is not None]
        ages = {
            event["id"]: to_ms(as_of["now"]) - event["__time"]
            for send in sends for offset, event in enumerate(send["events"], send["first"])
            if offset < as_of["offsets"][answer["table"]].get("0", 0)
        }  # fmt: skip
        absent = ages.keys() - set(ids)
        overdue_in_a_row = overdue_in_a_row + 1 if any(ages.get(i, inf) > RETENTION + EXPIRY_PATIENCE for i in ids) else 0
        for wrong, text in (
            (len(ids) - len(set(ids)), "rows are there twice"),
            (set(ids) - ages.keys(), "were aborted, not yet saved, or dropped with an earlier table"),
            ({i for i in absent if ages[i] <= RETENTION}, "are gone within their retention"),
            (expired & set(ids), "are back after their expiry"),
            (overdue_in_a_row == 20 and ids[:3], "and others do not expire"),
        ):
            if wrong:
                fail("expiry", answer, f"{wrong} {text}")
        expired |= absent
