"""A table as its clients see it: they append to it and ask about it, and all of that goes on the record."""

import collections
import json
import random
import time

import numpy as np

from . import data, kafka, long_queries, native, postgres, questions, web
from .waiting import wait


def now_ms():
    return int(time.time() * 1000)


class Table:
    is_drilled = False  # Whether the stricter rules of `drills.rules` hold for it too.
    bad_share = .0005  # Of its events, which must be rejected.
    batch_gap_seconds = .1, .7  # The least and the most between two batches of one producer.
    resend_share = .03  # Of its batches, after which an earlier one is sent again.
    append_timeout_seconds = 4
    query_timeout_ms = 20_000
    load_timeout_seconds = 200

    def __init__(self, cluster, record, name, chunk, sort_by, on_kafka=False, **definition):
        self.cluster, self.record, self.name, self.chunk = cluster, record, name, chunk
        self.partitions = cluster.options.partitions
        self.sent = [0] * self.partitions
        self.saved = [0] * self.partitions  # As far as any answer has said.
        self.unsaved = [collections.deque([(0, 1)]) for _ in self.sent]  # Each batch's end and number, and the next one's.
        self.bad = [0] * self.partitions
        self.on_kafka = on_kafka
        source = dict(partitions=self.partitions)
        if on_kafka:
            (self.producer,) = wait("Kafka is up", lambda: kafka.register(cluster.kafka_hosts(), name))
            source = dict(kafka=cluster.addresses("kafka"), topic=name)
        self.file = self.initial_file(source, sort_by) | definition
        wait("the table is made", lambda: web.call(cluster.brokers[0], "/v1/tables", self.file)[0] in (200, 201, 409))
        record.add("table", table=name, partitions=self.partitions, is_drilled=self.is_drilled)

    def initial_file(self, source, sort_by):
        return data.table_file(self.name, self.chunk, source, sort_by)

    def event_times(self, rng, n):
        return data.live_times(rng, now_ms(), n)

    def lines(self, rows):
        return list(data.lines(rows))

    def produce(self, partition, rate, seed, stop):
        """Appends one batch at a time, each until it is acknowledged. A batch's number is the second in which it was made."""
        rng, recent = np.random.default_rng(seed), collections.deque(maxlen=500)
        last = self.record.now()
        while not stop.wait(rng.uniform(*self.batch_gap_seconds)):
            now = self.record.now()
            n, last = 1 + int(rate * min(now - last, 3)), now
            first, number = self.sent[partition], int(now) + 1
            rows = data.generate(rng, self.event_times(rng, n), partition, first, number)
            rows["bad"] = rng.random(n) < self.bad_share
            self.bad[partition] += int(rows["bad"].sum())
            self.record.rows(self.name, rows)
            self.sent[partition] += n
            self.unsaved[partition].append((first + n, number))
            recent.append((first, self.lines(rows)))
            self.append(partition, *recent[-1])
            if rng.random() < self.resend_share and not self.on_kafka:
                self.append(partition, *random.choice(recent))

    def append(self, partition, first, lines):
        def attempt():
            if self.on_kafka:
                offset = kafka.append(self.cluster.kafka_hosts(), self.name, partition, self.producer, first, lines)
                return offset is not None and [offset, offset + len(lines)]
            path = f"/v1/tables/{self.name}/events?partition={partition}&producer=p{partition}&sequence={first}"
            status, reply = web.call(random.choice(self.cluster.brokers), path, b"\n".join(lines), timeout=self.append_timeout_seconds)
            if status != 200:
                self.record.add("refused", table=self.name, status=status, error=reply)
            return status == 200 and [reply["from"], reply["to"]]

        start = self.record.now()
        got = wait("an append is acknowledged", attempt)
        self.record.add("append", start, table=self.name, partition=partition, sent=[first, first + len(lines)], got=got)

    def first_unsaved_batch(self):
        """Every event whose batch has a lower number is saved. A partition's later batches have no lower numbers."""
        def of(partition):
            batches = list(self.unsaved[partition])
            return next((number for end, number in batches if end > self.saved[partition]), batches[-1][1])
        return min(map(of, range(self.partitions)))

    def ask(self, q, host=None, via="v1", cache=True, summaries=True, partial=False, timeout=None, port=web.HTTP):
        timeout = timeout or self.query_timeout_ms
        if not host or self.cluster.options.upgrade_from and host not in self.cluster.brokers:  # It is out of rotation.
            host = random.choice(self.cluster.brokers)
        sql, context = questions.sql(self.name, q), dict(useCache=cache, useSummaries=summaries, timeout=timeout)
        wish = dict(estimate=True) if q["estimate"] == "request" else {}
        wish |= dict(estimate_rows=q["budget"]) if q["budget"] else {}
        start, more, headers, context = self.record.now(), {}, {}, context | wish
        if via in ("v1", "async"):
            body = dict(query=sql, cache=cache, summaries=summaries, allow_partial=partial, timeout_ms=timeout, **wish)
            if via == "async":
                status, reply = long_queries.ask(self.cluster, self.record, host, body)
            else:
                status, reply = web.call(host, "/v1/sql", body, port=port)
            if status == 200:
                offsets = reply["as_of"]["offsets"].get(self.name, {})
                offsets = [offsets.get(str(p), 0) for p in range(self.partitions)]
                more = dict(version=reply["as_of"]["version"], now=reply["as_of"]["now"], offsets=offsets,
                            **{key: reply[key] for key in ("complete", "missing", "stats", "query_id")}, exact=reply.get("exact"),
                            **{key: reply[key] for key in ("confidence", "bounds", "estimate") if key in reply})
                reply = reply["rows"]
        elif via == "export":
            status, reply = long_queries.export(self.cluster, self.record, host, self.name, q)
        elif via == "druid-sql":
            status, reply = web.call(host, "/druid/v2/sql", dict(query=sql, resultFormat="array", context=context), reply_headers=headers)
        elif via == "native":
            body, rows_of = native.put(self.name, q)
            status, reply = web.call(host, "/druid/v2", body | dict(context=context), reply_headers=headers)
            reply = rows_of(reply) if status == 200 else reply
        else:
            status, reply = postgres.query(host, sql, via == "pg-prepared", q["budget"] and f"SET estimate_rows = {q['budget']}")
        if status == 200 and headers:
            more["exact"] = dict(true=True, false=False).get(headers.get("x-baton-exact"))
        more |= dict(rows=json.dumps(reply)) if status == 200 else dict(error=reply)
        entry = self.record.add("answer", start, table=self.name, question=q, via=via, broker=host, cache=cache,
                                summaries=summaries, partial=partial, timeout=timeout, status=status, **more)
        if "offsets" in entry:
            self.saved = list(map(max, self.saved, entry["offsets"]))
        return entry

    def insist(self, q, final=(200,), **how):
        return wait("a question is answered", lambda: (entry := self.ask(q, **how))["status"] in final and entry)

    def read_offsets(self):
        start = self.record.now()
        status, reply = web.call(random.choice(self.cluster.brokers), f"/v1/tables/{self.name}/offsets", timeout=10)
        if status == 200:
            self.record.add("offsets", start, table=self.name, reply=reply,
                            offsets=[reply.get(str(p), {}).get("saved", 0) for p in range(self.partitions)])
