#!/usr/bin/env python3
"""In a new Kafka partition, or after a pause, the repeat of a record with an old timestamp counts twice. 0.4.0 dropped it.

Both copies have the same timestamp, both follow recent records, and the recent records around them are half of `within` apart.
Promise: DD1 (docs/guides/deduplication.md): a record "that is older than its partition's recent records counts as logged with them".
Cause: `LogClock::pass` in crates/catalog/src/log_clock.rs leaves the partition's time before the pause for a quarter of `within`. The original's id
is kept with that time, and the repeat is judged by the time that has caught up since.
Right: the event counts once.
"""
from _keys_kit import SMALL, Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run

SECOND = 1_000


def copies(c, kafka, name, earlier_seconds):
    """A record comes each second for six minutes, and before that at the `earlier_seconds`."""
    kafka.create(name)
    c.create(name, {"id": "string"}, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address, "topic": name})
    start = now_ms() - 400 * SECOND

    def record(id, stamp):
        return id, {"__time": start, "id": id}, {"timestamp": stamp}

    def others(seconds):
        return [record(f"other {second}", start + second * SECOND) for second in seconds]

    late = record("late", start - HOUR)
    records = [*others(earlier_seconds), *others(range(60)), late, *others(range(60, 360)), late]
    send(kafka, name, records)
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
