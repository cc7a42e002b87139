#!/usr/bin/env python3
"""In a Kafka backlog, the repeat of a slightly late record counts twice if the original came soon after a pause or the partition's start.

The original is two minutes late, both copies have the same timestamp, and the records around them are nine minutes apart. `within` is ten.
Promise: DD1 and DD3 (docs/guides/deduplication.md): a record "that is older than its partition's recent records counts as logged with them",
and "a backlog gives the same rows as live events".
Cause: `LogClock::pass` in crates/catalog/src/log_clock.rs sets `reached` to the last stamp that votes for the candidate, even if that is lower.
So the late record itself takes `recent` back, and its id is kept with its own stamp.
Right: the event counts once, as in 0.4.0.
"""
from _keys_kit import SMALL, Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run

SECOND = 1_000


def copies(c, kafka, name, earlier_seconds):
    """A record comes each second for eleven minutes, and before that at the `earlier_seconds`."""
    kafka.create(name)
    start = now_ms() - HOUR

    def record(id, second):
        return id, {"__time": start, "id": id}, {"timestamp": start + second * SECOND}

    def others(seconds):
        return [record(f"other {second}", second) for second in seconds]

    late = record("late", 5)
    records = [*others(earlier_seconds), *others(range(125)), late, *others(range(125, 665)), late]
    send(kafka, name, records)
    c.create(name, {"id": "string"}, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address, "topic": name})
    need(has_saved(c, name, len(records)), "the records were not read")
    return c.rows(f"SELECT COUNT(*) FROM {name} WHERE id = 'late'")[0][0]


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        need(copies(c, kafka, "control", range(-900, 0)) == 1, "the control, without a pause, kept the repeat")
        for name, earlier_seconds in [("paused", range(-1_800, -900)), ("fresh", [])]:
            count = copies(c, kafka, name, earlier_seconds)
            promised(count == 1, f"in the {name} partition, the event counts {count} times")


run(main)
