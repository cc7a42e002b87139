#!/usr/bin/env python3
"""After one late record and any deletion, a quiet partition rejects new events whose stamps are nowhere near those of its ids.

Promise: docs/guides/deduplication.md: "A Kafka record with a wrong timestamp affects no other", and only a record "with a timestamp of
their time" is rejected. E1: valid events are stored.
Cause: the partition forgot its ids, and rejected all stamps since 1970 once one record had been more than `within` late.
Right: a backfill of last week's events is stored, as it is without that record, which was a minute late.
"""
from _keys_kit import SMALL, Kafka, has_saved, send, status_of
from harness import DAY, Cluster, need, now_ms, promised, run, time


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--pack-lifetime", "2s") as c:
        kafka, lateness = Kafka(c), {"control": 0, "t": 60_000}
        for table, late_by in lateness.items():
            kafka.create(table)
            c.create(table, {"id": "long"}, replicas=1, dedupe={"by": ["id"], "within": "2s"}, source={"kafka": kafka.address})
            send(kafka, table, [(id, {"__time": now_ms(), "id": id}, {"timestamp": now_ms() - 100 + id - late_by * (id == 90)}) for id in range(100)])
            need(has_saved(c, table, 100), "the events were not saved")
            c.cli("table", "delete", table, "--where", "id = 7", "--yes")
        time.sleep(12)

        def rejected_of_backfill(table):
            times = range(now_ms() - 8 * DAY, now_ms() - 7 * DAY, 60_000)
            send(kafka, table, [(at, {"__time": at, "id": at}, {"timestamp": at}) for at in times])
            need(has_saved(c, table, 100 + len(times)), "the backfill was not read")
            return len(times) - c.rows(f"SELECT COUNT(*) FROM {table} WHERE id >= 100")[0][0]

        need(rejected_of_backfill("control") == 0, "the control, without a late record, lost events")
        promised((lost := rejected_of_backfill("t")) == 0, f"{lost} new events are missing, and {status_of(c, 't')['rejected']} count as rejected")


run(main)
