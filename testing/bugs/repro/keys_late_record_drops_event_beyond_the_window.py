#!/usr/bin/env python3
"""With `dedupe`, an event is dropped although its id was last stored more than `within` before, if both records are a little late.

Promise: docs/guides/deduplication.md: a row is dropped if the stored one "was logged at most `within` before it", and a record
"that is older than its partition's recent records counts as logged with them".
Cause: an id is kept from `LogClock::recent`, but a record is judged by `LogClock::pass`, which gives its own stamp or the lagging `now`.
Right: the event is stored. It comes 620 s after the first, both by their own stamps and by those of their neighbours, and `within` is 600 s.
"""
import json

from _durable import SMALL, Kafka, count, status_of
from confluent_kafka import Producer
from harness import HOUR, Cluster, need, now_ms, promised, run, until


def main():
    with Cluster(*SMALL) as c:
        server, start = Kafka(c), now_ms() - HOUR
        producer = Producer(server.config)

        def dropped(table, late_by):
            server.create(table, 1)
            c.create(table, {"n": "long"}, dedupe={"by": ["n"], "within": "10m"}, source={"kafka": server.address})
            for n, second in (1, 0), (2, 1), (0, 1 - late_by), (3, 620), (4, 621), (0, 621 - late_by):
                producer.produce(table, json.dumps({"__time": start, "n": n}), partition=0, timestamp=start + 1000 * second)
            need(producer.flush(60) == 0, "Kafka did not take the events")
            need(until(lambda: (count(c, table) or 0) + status_of(c, table)["duplicates"] == 6, 90), "the events were not read")
            return status_of(c, table)["duplicates"]

        need(dropped("punctual", 0) == 0, "the control, without late records, lost an event")
        promised(dropped("late", 60) == 0, "an event was dropped as a repeat 620 s after its id was stored, with a window of 600 s")


run(main)
