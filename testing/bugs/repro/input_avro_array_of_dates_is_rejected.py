#!/usr/bin/env python3
"""An Avro array of Debezium's dates has every record rejected by a `long[]` column. It used to be stored as counts of days.

Promise: K5 of PROMISES.md, and the journal: "A `long` column keeps the count of days".
Cause: `with_logical_type` in decode/src/avro/schema.rs now makes dates of an array's items, and a `long[]` column takes no date, as a `long` does.
Right: the counts of days are stored, as in the control, whose items are plain numbers.
"""
from _input import *


def zigzag(number):
    number, out = number << 1, b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def main():
    array, days = lambda items: {"name": "days", "type": {"type": "array", "items": items}}, b"\2" + zigzag(19800) + b"\0"
    cases = [
        ([array("int")], days),
        ([array({"type": "int", "connect.name": "io.debezium.time.Date"})], days),
        ([{**array("int"), "logicalType": "date"}], days),
    ]
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        registry = Registry()
        for id, (fields, _) in enumerate(cases, 1):
            registry.add(id, {"type": "record", "name": "Order", "fields": [{"name": "id", "type": "long"}, *fields]})
        kafka.send("t", [framed(id, zigzag(id) + value) for id, (_, value) in enumerate(cases, 1)])
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long", "days": "long[]"}
        c.create("t", columns, replicas=1, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        need(until(lambda: count(c, "t") + status_of(c, "t")["rejected"] == len(cases), 60), "the records were not read")
        for id, (fields, _) in enumerate(cases, 1):
            stored = c.rows(f"SELECT days FROM t WHERE id = {id}")
            (promised if id > 1 else need)(stored == [[[19800]]], f"[19800] in {json.dumps(fields)} is stored as {stored}")


run(main)
