#!/usr/bin/env python3
"""An Avro decimal is stored 100 times too large if its scale stands in a named `fixed`, or only in Connect's parameters.

Promise: E6 and K5 of PROMISES.md: a value is converted only if nothing is lost, and the logical type for decimals is understood.
Cause: in decode/src/avro/schema.rs, `note_misplaced_type` does not follow a type's name, the parser drops what stands around a name, and
`declare_connect_decimal` reads Connect's scale only if there is no `logicalType`.
Right: 125.94, as in the control, or a rejected record.
"""
from _input import *


def zigzag(number):
    number, out = number << 1, b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def main():
    price, decimal, digits = (12594).to_bytes(2, "big"), {"logicalType": "decimal"}, {"precision": 5, "scale": 2}
    fixed = {"type": "fixed", "name": "P", "size": 2}
    first = {"name": "net", "type": {**fixed, **digits}, **decimal}
    connect = {"connect.name": "org.apache.kafka.connect.data.Decimal", "connect.parameters": {"scale": "2"}}
    cases = [
        ([{**first, "name": "price"}], price),
        ([first, {"name": "price", "type": "P", **decimal}], price * 2),
        ([first, {"name": "price", "type": ["null", "P"], **decimal}], price + b"\2" + price),
        ([{"name": "net", "type": fixed}, {"name": "price", "type": {"type": "P", **decimal, **digits}}], price * 2),
        ([{"name": "price", "type": {"type": "bytes", **decimal, **connect}}], b"\4" + price),
        ([{"name": "price", "type": "bytes", **decimal, **connect}], b"\4" + price),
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
