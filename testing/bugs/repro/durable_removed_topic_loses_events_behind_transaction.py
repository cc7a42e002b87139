#!/usr/bin/env python3
"""While any producer has a transaction open, an update removes a topic at once, and its acknowledged events are never counted.

Promise: K6, docs/guides/ingesting.md, "The update first waits until all of the topic's events are saved. If that takes over 15 s, it
is refused". C14 says the same of a new `time_field`.
Cause: `log_end` in api/src/http/backlog.rs takes the reader's end, which is Kafka's last stable offset. Committed events behind it are not waited for.
Right: the update is refused, or all the events that Kafka had acknowledged and committed before it are counted.
"""
from _durable import *


def attempt(c, kafka, name, is_open, change):
    """The update's status, and the table's rows in the end. Kafka has 20 committed events before the update."""
    from confluent_kafka import Producer
    kafka.create(name), kafka.create(f"{name}-next")
    table = c.create(name, {"n": "long"}, source={"kafka": kafka.address, "topic": name})
    kafka.produce(name, events(0, 10))
    need(until(lambda: count(c, name) == 10, 60), "the first events do not count")
    other = Producer({**kafka.config, "transactional.id": name, "transaction.timeout.ms": 300_000})
    other.init_transactions(60), other.begin_transaction()
    other.produce(name, json.dumps(events(-1, 1)[0]).encode(), partition=0)
    need(other.flush(30) == 0, "Kafka did not take the transaction's event")
    if not is_open:
        other.abort_transaction(60)
    kafka.produce(name, events(10, 10))
    code, reply = c.call(f"/v1/tables/{name}", {**table, **change(table)}, method="PUT")
    need(code in (200, 409), f"the update got {code} {reply}")
    if is_open:
        other.abort_transaction(60)
    until(lambda: count(c, name) == 20, 15 if code == 200 else 60)
    return code, count(c, name)


def main():
    other_topic = lambda table: {"source": {**table["source"], "topic": table["name"] + "-next"}}
    other_time = lambda table: {"source": {**table["source"], "time_field": "at"}}
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        for name, change, what in ("topic", other_topic, "removes the topic"), ("field", other_time, "changes the time's field"):
            control = attempt(c, kafka, f"control_{name}", False, change)
            need(control[1] == 20, f"without an open transaction, the update {what} with {control}")
            code, rows = attempt(c, kafka, f"t_{name}", True, change)
            promised(rows == 20, f"an update that {what} got {code}, and {rows} of the 20 events that were committed before it count")


run(main)
