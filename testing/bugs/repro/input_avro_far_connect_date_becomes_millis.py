#!/usr/bin/env python3
"""A Debezium date beyond the calendar, such as the greatest `int` for "never", is stored in a `string` or `double` column as milliseconds.

Promise: E6 of PROMISES.md, and the changelog: a `string` column gets such a date's text, and a `double` column rejects it.
Cause: `lacks_true_text` in decode/src/value.rs leaves out dates, and `time_text` falls back to the count of milliseconds.
Right: the count of days, as earlier releases stored it and as the control has it, or a rejected record.
"""
from _input import *


def zigzag(number):
    number, out = number << 1, b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def main():
    date = {"type": "int", "connect.name": "io.debezium.time.Date"}
    cases = [([{"name": "due", "type": type}], zigzag(2**31 - 1)) for type in ("int", date)]
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        registry = Registry()
        for id, (fields, _) in enumerate(cases, 1):
            registry.add(id, {"type": "record", "name": "Order", "fields": [{"name": "id", "type": "long"}, *fields]})
        kafka.send("t", [framed(id, zigzag(id) + value) for id, (_, value) in enumerate(cases, 1)])
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long", "due": "string"}
        c.create("t", columns, replicas=1, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        need(until(lambda: count(c, "t") + status_of(c, "t")["rejected"] == len(cases), 60), "the records were not read")
        for id, (fields, _) in enumerate(cases, 1):
            stored = c.rows(f"SELECT due FROM t WHERE id = {id}")
            (promised if id > 1 else need)(stored == [["2147483647"]] or id > 1 and not stored, f"the day 2147483647 is stored as {stored}")


run(main)
