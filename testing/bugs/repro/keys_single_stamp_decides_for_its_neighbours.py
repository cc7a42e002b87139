#!/usr/bin/env python3
"""One Kafka record that is stamped ahead of its neighbours has their events dropped, or their repeats stored.

Promise: docs/guides/deduplication.md: a wrong timestamp affects no other record, and a backlog gives the same rows as live events.
Cause: `LogClock` believed a single stamp if it was under 10 s old. In a backlog it gave a late record after one timely one no margin.
Right: an id that recurs after `within` counts again, and a copy that is sent again within it does not, wherever the checkpoints end.
"""
import time

from _keys_kit import SMALL, Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run

SECOND = 1_000


def others(first, end):
    return [("other", second) for second in range(first, end)]


# A case is how many copies count, and lists of ids with their seconds from now. Each list is read before the next is sent. `within` is a minute.
CASES = {
    "at_a_checkpoints_end": (2, [*others(-200, -58), ("wrong", -1)], [("it", -58)], [*others(-57, 5), ("it", 5)]),
    "as_the_first_record": (2, [("wrong", -1), ("it", -58), *others(-57, 5), ("it", 5)]),
    "three_in_a_row": (2, [*others(-200, -58), ("wrong", -3), ("wrong", -2), ("wrong", -1), ("it", -58), *others(-57, 5), ("it", 5)]),
    "slightly_ahead_of_the_first": (2, [*others(-900, -800), ("wrong", -797.4), ("it", -800), *others(-799, -739), ("it", -739)]),
    "slightly_ahead_of_the_repeat": (1, [*others(-900, -800), ("it", -800), *others(-799, -741), ("wrong", -738.4), ("it", -741)]),
    "late_after_one_live": (1, [*others(-900, -800), ("timely", -1), ("it", -400)], [*others(0, 5), ("it", -400)]),
    "very_late_after_one_live": (1, [*others(-900, -800), ("timely", -1), ("it", -3_000)], [*others(0, 5), ("it", -3_000)]),
    "late_after_one_in_a_backlog": (1, [*others(-900, -800), ("timely", -300), ("it", -3_000), *others(-299, -245), ("it", -3_000)]),
    "late_beyond_the_window": (2, [*others(-900, -800), ("timely", -300), ("it", -3_000), *others(-299, -235), ("it", -2_939)]),
    "from_a_slow_producer": (1, [*others(-200, -58), ("timely", -1), ("it", -58)], [*others(-57, 5), ("it", -58)]),
}


def copies(c, kafka, name, parts):
    now, sent = now_ms(), 0
    for part in parts:
        stamps = [now + round(second * SECOND) for _, second in part]
        time.sleep(max(0, max(stamps) - now_ms()) / SECOND if sent else 0)
        ids = [id if id == "it" else f"{id} {second}" for id, second in part]
        send(kafka, name, [(id, {"__time": now - HOUR, "id": id}, {"timestamp": stamp}) for id, stamp in zip(ids, stamps, strict=True)])
        sent += len(part)
        need(has_saved(c, name, sent), "the records were not read")
    return c.rows(f"SELECT COUNT(*) FROM {name} WHERE id = 'it'")[0][0]


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        for name in CASES:
            kafka.create(name)
            c.create(name, {"id": "string"}, dedupe={"by": ["id"], "within": "1m"}, source={"kafka": kafka.address, "topic": name})
        wrong = {name: count for name, (wanted, *parts) in CASES.items() if (count := copies(c, kafka, name, parts)) != wanted}
        promised(not wrong, f"these cases have a wrong number of copies: {wrong}")


run(main)
