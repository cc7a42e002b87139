#!/usr/bin/env python3
"""An Avro decimal is still misread if its scale stands beside a type that is a decimal itself, or Connect names it around a name in a union.

Promise: E6 and K5 of PROMISES.md. It is the rest of input_avro_scale_elsewhere_is_ignored.
Cause: in decode/src/avro/schema.rs, `with_logical_type` gives no scale to a decimal with a valid precision. `note_misplaced_type` reads
Connect's scale only beside a misplaced logical type, and calls `declare_connect_decimal` for no variant of a union.
Right: 125.94, as in the control, or a rejected record.
"""
from _input import *


def zigzag(number):
    number, out = number << 1, b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def main():
    price, decimal = (12594).to_bytes(2, "big"), {"type": "bytes", "logicalType": "decimal", "precision": 5}
    connect = {"connect.name": "org.apache.kafka.connect.data.Decimal", "connect.parameters": {"scale": "2"}}
    net = {"name": "net", "type": {"type": "fixed", "name": "P", "size": 2}}
    cases = [
        ([{"name": "price", "type": {**decimal, **connect}}], b"\4" + price),
        ([{"name": "price", "type": decimal, **connect}], b"\4" + price),
        ([{"name": "price", **decimal, "type": decimal, "scale": 2}], b"\4" + price),
        ([net, {"name": "price", "type": ["null", {"type": "P", **connect}]}], price + b"\2" + price),
        ([net, {"name": "price", "type": ["null", {"type": "P", "logicalType": "decimal", "scale": 2}]}], price + b"\2" + price),
        ([{"name": "price", "type": ["null", decimal], "scale": 2}], b"\2\4" + price),
        ([{"name": "price", "type": {"type": decimal, "scale": 2}}], b"\4" + price),
        ([{"name": "price", "type": {"type": "bytes", "logicalType": "decimal"}, "connect.parameters": {"scale": "2"}}], b"\4" + price),
        ([{"name": "net", "type": {**net["type"], "logicalType": "decimal", "precision": 4}}, {"name": "price", "type": "P", "scale": 2}], price * 2),
    ]
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        registry = Registry()
        for id, (fields, _) in enumerate(cases, 1):
            registry.add(id, {"type": "record", "name": "Order", "fields": [{"name": "id", "type": "long"}, *fields]})
        kafka.send("t", [framed(id, zigzag(id) + value) for id, (_, value) in enumerate(cases, 1)])
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long", "price": "double"}
        c.create("t", columns, replicas=1, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        need(until(lambda: count(c, "t") + status_of(c, "t")["rejected"] == len(cases), 60), "the records were not read")
        for id, (fields, _) in enumerate(cases, 1):
            stored = c.rows(f"SELECT price FROM t WHERE id = {id}")
            (promised if id > 1 else need)(stored == [[125.94]] or id > 1 and not stored, f"125.94 in {json.dumps(fields)} is stored as {stored}")


run(main)
