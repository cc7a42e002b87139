#!/usr/bin/env python3
"""In a Kafka backlog, a few records from a producer whose clock was ahead get true events of other producers dropped.

The dropped events have right timestamps and other ids than the wrong records, and their ids recur after three times `within`.
Promise: DD1 and DD3 (docs/guides/deduplication.md): "A Kafka record with a wrong timestamp affects no other", and "a backlog gives the same rows
as live events".
Cause: `LogClock::pass` in crates/catalog/src/log_clock.rs leaves the candidate's `reached` in the future while right stamps vote against it, and
`Deduplicator::admits` keeps their ids with that time.
Right: all those events are stored.
"""
from _keys_kit import SMALL, Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run

SECOND, IDS = 1_000, 1_800


def lacking(c, kafka, name, ahead):
    """For an hour a record comes each second, and each id recurs after half an hour. Twenty others are stamped `ahead`."""
    kafka.create(name)
    start = now_ms() - 3 * HOUR

    def record(id, stamp):
        return id, {"__time": start, "id": id}, {"timestamp": start + stamp}

    records = [record(second % IDS, second * SECOND) for second in range(2 * IDS)]
    records[900:900] = [record(-1 - i, 900 * SECOND - 20 + i + ahead) for i in range(20)]
    send(kafka, name, records)
    c.create(name, {"id": "long"}, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address, "topic": name})
    need(has_saved(c, name, len(records)), "the records were not read")
    return 2 * IDS - c.rows(f"SELECT COUNT(*) FROM {name} WHERE id >= 0")[0][0]


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        need(lacking(c, kafka, "control", 0) == 0, "the control, with right clocks, lacks events")
        lost = lacking(c, kafka, "t", HOUR)
        promised(lost == 0, f"{lost} events with right timestamps were dropped, 30 minutes after their ids were last seen; `within` is 10")


run(main)
