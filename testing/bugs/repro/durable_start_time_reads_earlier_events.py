#!/usr/bin/env python3
"""While a producer has an older transaction open, a table whose `start` is a time also counts events from before that time.

Promise: A14 and docs/guides/ingesting.md, "`start` is ... a time that is compared with Kafka's timestamps". If the time before it is loaded
from files, those events count twice.
Cause: `Cluster::offsets_at` in log/src/kafka/cluster.rs asks as a reader of committed records. Kafka then finds no offset beyond the first
open transaction, and the fallback is the last stable offset, where that transaction begins.
Right: the table counts only the events from its `start` on, or its creation is refused.
"""
from _durable import *
from _life import iso


def attempt(c, kafka, name, is_open):
    """The events that count. Those from 0 to 9 are from before the table's start, and those from 10 to 19 from after it."""
    from confluent_kafka import Producer
    kafka.create(name)
    other = Producer({**kafka.config, "transactional.id": name, "transaction.timeout.ms": 300_000})
    other.init_transactions(60), other.begin_transaction()
    other.produce(name, json.dumps(events(-1, 1)[0]).encode(), partition=0)
    need(other.flush(30) == 0, "Kafka did not take the transaction's event")
    if not is_open:
        other.abort_transaction(60)
    kafka.produce(name, events(0, 10))
    time.sleep(1)
    start = now_ms()
    kafka.produce(name, events(10, 10))
    columns = [{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long"}]
    code, reply = c.call("/v1/tables", {"name": name, "columns": columns, "source": {"kafka": kafka.address, "start": iso(start)}})
    if is_open:
        other.abort_transaction(60)
    if code != 200:
        return None
    need(until(lambda: count(c, name, "n >= 10") == 10, 60), "the later events do not count")
    return count(c, name)


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        need(attempt(c, kafka, "control", False) == 10, "the control does not count the 10 later events alone")
        rows = attempt(c, kafka, "t", True)
        promised(rows in (10, None), f"the table counts {rows} events, of which 10 are from its start on")


run(main)
