#!/usr/bin/env python3
"""In a Kafka backlog, a record from the future whose timestamp happens to be the reader's present gets other producers' true events dropped.

Promise: DD1 and DD3 (docs/guides/deduplication.md): "A Kafka record with a wrong timestamp affects no other".
Cause: `LogClock` took that stamp for the time of the recent records, and kept the ids of the whole backlog with it.
Right: all events are stored, since their ids recur after three times `within`.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run

SECOND, IDS = 1_000, 1_800


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, start = Kafka(c), now_ms() - HOUR
        kafka.create("t")
        stamped = []
        for second in range(2 * IDS):
            stamped.append((second % IDS, start + second * SECOND))
            if second % 8 == 0:
                stamped.append((-1 - second, start + second * SECOND + HOUR))
        send(kafka, "t", [(id, {"__time": start, "id": id}, {"timestamp": stamp}) for id, stamp in stamped])
        c.create("t", {"id": "long"}, replicas=1, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address})
        need(has_saved(c, "t", len(stamped)), "the records were not read")
        promised((count := c.rows("SELECT COUNT(*) FROM t WHERE id >= 0")[0][0]) == 2 * IDS, f"of {2 * IDS} events, {count} are stored")


run(main)
