"""If one producer's clock is two seconds ahead of the ingester's, `dedupe` drops a live event that it stores from a backlog.

Promise: DD1 and DD3 (docs/guides/deduplication.md): two records' own stamps decide, and "a backlog gives the same rows as live events".
Cause: `StampDoubts::follow_highest` in catalog/src/log_clock.rs passes over every stamp beyond `read_at`, even by a millisecond. In a backlog none is.
Right: two tables of one topic have the same rows. The id recurs after 60.001 s, and `within` is a minute.
Needs the Python package confluent-kafka.
"""
import json

from _keys_kit import SMALL, Kafka, has_saved
from confluent_kafka import Producer
from harness import Cluster, need, now_ms, promised, run, until

AHEAD = 2_400


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        producer = Producer(kafka.config)

        def create(name, topic):
            c.create(name, {"id": "string"}, dedupe={"by": ["id"], "within": "1m"}, source={"kafka": kafka.address, "topic": topic})

        def produce(topic, records):
            for id, stamp in records:
                producer.produce(topic, json.dumps({"__time": stamp, "id": id}), partition=0, timestamp=stamp)
            need(producer.flush(30) == 0, "Kafka did not take the records")

        def copies(name):
            return c.rows(f"SELECT COUNT(*) FROM {name} WHERE id = 'it'")[0][0]

        def attempt(topic, newest):
            """The copies live and from a backlog, and whether the live table was ahead of the newest stamp, which is `newest` ms from now."""
            kafka.create(topic)
            create(topic, topic)
            produce(topic, [("first", now_ms() - 61_000)])
            need(has_saved(c, topic, 1), "the first record was not read")
            highest = now_ms() + newest
            last = highest - AHEAD
            others = [(f"other {ago}", last - ago * 1000) for ago in range(58, 0, -1)]
            produce(topic, [("it", last - 60_001), *others, ("newest", highest), ("it", last)])
            need(has_saved(c, topic, 62), "the records were not read")
            was_ahead = now_ms() < highest
            until(lambda: now_ms() > highest)
            create(f"{topic}_backlog", topic)
            need(has_saved(c, f"{topic}_backlog", 62), "the backlog was not read")
            return copies(topic), copies(f"{topic}_backlog"), was_ahead

        control = attempt("control", 0)[:2]
        need(control[0] == control[1], f"the control, with no stamp ahead of the reader, has {control} rows")
        # On a busy machine the newest stamp may have passed when it is read. A test in dedupe/times.rs does not depend on that.
        for number in range(3):
            live, backlog, was_ahead = attempt(f"ahead_{number}", AHEAD)
            if not promised(live == backlog == 2, f"of 2 events, {live} are stored live, and {backlog} from a backlog") or was_ahead:
                return


run(main)
