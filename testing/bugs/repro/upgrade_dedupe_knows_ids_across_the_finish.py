"""Promise: DD1. While a cluster of 0.4.1 is upgraded, and after the finish, `dedupe` drops the repeats of what any release stored.

That release kept a late record's id with a later time than its stamp. Needs scripts/released-binary and the Python package confluent-kafka.
"""
from _keys_kit import SMALL, Kafka, has_saved, send
from _upgrade import V0_4_1, OldCluster, released
from harness import BINARY, HOUR, need, now_ms, promised, run

EVENTS = 40


def main():
    with OldCluster(V0_4_1, *SMALL) as c:
        kafka, stored, sent = Kafka(c), [], []
        kafka.create("t")
        c.create("t", {"id": "string"}, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address, "topic": "t"})

        def send_all_again(stage):
            now = now_ms()
            new = [(f"{stage} {i}", now - EVENTS + i - (HOUR if i % 8 == 7 else 0)) for i in range(EVENTS)]
            for batch in new, stored + new:
                sent.extend(batch)
                send(kafka, "t", [(id, {"__time": now, "id": id}, {"timestamp": stamp}) for id, stamp in batch])
                need(has_saved(c, "t", len(sent)), "the records were not read")
            stored.extend(new)
            [[count]] = c.rows("SELECT COUNT(*) FROM t")
            promised(count == len(stored), f"{stage}: {len(stored)} events count as {count}")

        send_all_again("old")
        c.switch(BINARY)
        send_all_again("new")
        c.switch(released(V0_4_1))
        send_all_again("rolled back")
        c.upgrade()
        send_all_again("finished")
        for node in c.role("ingester"):
            c.restart(node)
        send_all_again("restarted")


run(main)
