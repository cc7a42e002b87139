#!/usr/bin/env python3
"""A late Kafka record in a new or paused partition is judged by its own timestamp, and not with the recent records before it.

So after a topic has gained a partition, the repeat of an event with an old timestamp counts twice, seconds after its original.
And after a pause, a late event is dropped although its id was last seen three times `within` before. 0.4.0 was right in both.
Promise: DD1 and DD6 (docs/guides/deduplication.md): a record "that is older than its partition's recent records counts as logged with them",
and "after Kafka's partitions change, each id is looked up in all partitions".
Cause: `Deduplicator::admits` in crates/ingest/src/dedupe/gate.rs keeps an id with `LogClock::recent`, but judges it by `LogClock::now`,
which is 0 in a new partition for a quarter of `within`. `StoredElsewhere::has` then takes the original for one from too far ahead.
Right: the repeat is dropped, and the event that recurs is stored.
"""
from _keys_kit import SMALL, Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run, until

EVENTS = 100


def records(kind, age, partition=0):
    first = now_ms() - age - EVENTS
    return [(f"{kind} {i}", {"__time": first, "kind": kind, "id": i}, {"timestamp": first + i, "partition": partition}) for i in range(EVENTS)]


def main():
    from confluent_kafka import admin
    with Cluster(*SMALL) as c:
        kafka, sent = Kafka(c), {"grown": 0, "paused": 0}

        def log(name, batch):
            send(kafka, name, batch)
            sent[name] += len(batch)
            need(has_saved(c, name, sent[name]), "the records were not read")
            return dict(c.rows(f"SELECT kind, COUNT(*) FROM {name} GROUP BY 1"))

        for name in sent:
            kafka.create(name)
            c.create(name, {"kind": "string", "id": "long"}, dedupe={"by": ["kind", "id"], "within": "10m"}, source={"kafka": kafka.address, "topic": name})

        originals = records("timely", 0) + records("late", HOUR // 4)
        log("grown", originals)
        kafka.admin.create_partitions([admin.NewPartitions("grown", 2)])["grown"].result()
        need(until(lambda: "1" in c.call("/v1/tables/grown/offsets")[1], 60), "the new partition was not found")
        counts = log("grown", records("recent", 0, 1) + [(key, value, {**more, "partition": 1}) for key, value, more in originals])
        need(counts["timely"] == EVENTS, f"the control's repeats were kept: {counts}")
        promised(counts["late"] == EVENTS, f"{EVENTS} late events that were sent again to a new partition count {counts['late']} times")

        log("paused", records("timely", HOUR // 2) + records("late", HOUR // 2))
        counts = log("paused", records("timely", 0) + records("late", HOUR))
        need(counts["timely"] == 2 * EVENTS, f"the control's events were dropped: {counts}")
        promised(counts["late"] == 2 * EVENTS, f"of {2 * EVENTS} events whose ids recur after half an hour, {counts['late']} are stored")


run(main)
