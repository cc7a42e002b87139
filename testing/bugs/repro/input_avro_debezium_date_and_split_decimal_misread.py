#!/usr/bin/env python3
"""An Avro decimal whose `logicalType` is beside its type and whose `scale` is within it is stored 100 times too large. Connect's dates land in 1970.

Promise: E6 and K5 of PROMISES.md: a value is converted only if nothing is lost, and the logical types for dates and decimals are understood.
Cause: in decode/src/avro/schema.rs, `note_misplaced_type` takes a scale of 0 unless one stands by the `logicalType`. `declare_connect_decimal` knows
no dates, and runs after the field was noted, so a `connect.name` beside the type is ignored.
Right: the value that the schema declares.
"""
from _input import *

START = 1_700_000_000_000


def zigzag(number):
    number, out = number << 1, b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def main():
    price, digits, day = (12594).to_bytes(2, "big"), {"precision": 5, "scale": 2}, "2024-03-18T00:00:00.000Z"
    connect = {"connect.name": "org.apache.kafka.connect.data.Decimal", "connect.parameters": {"scale": "2"}}
    cases = [
        ({"name": "price", "type": "bytes", "logicalType": "decimal", **digits}, b"\4" + price, 125.94),
        ({"name": "price", "type": {"type": "bytes", **digits}, "logicalType": "decimal"}, b"\4" + price, 125.94),
        ({"name": "price", "type": {"type": "fixed", "name": "P", "size": 2, **digits}, "logicalType": "decimal"}, price, 125.94),
        ({"name": "price", "type": "bytes", **connect}, b"\4" + price, 125.94),
        ({"name": "due", "type": {"type": "int", "connect.name": "org.apache.kafka.connect.data.Date"}}, zigzag(19800), day),
        ({"name": "due", "type": {"type": "int", "connect.name": "io.debezium.time.Date"}}, zigzag(19800), day),
        ({"name": "due", "type": ["null", {"type": "int", "connect.name": "io.debezium.time.Date"}]}, b"\2" + zigzag(19800), day),
        ({"name": "due", "type": "int", "connect.name": "io.debezium.time.Date"}, zigzag(19800), day),
        ({"name": "price", "type": ["null", {"type": "bytes", **digits}], "logicalType": "decimal"}, b"\2\4" + price, 125.94),
        ({"name": "price", "type": {"type": "bytes", "logicalType": "decimal"}, **digits}, b"\4" + price, 125.94),
    ]
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        registry, records = Registry(), []
        # The last record is a sound one, which shows that all have been read.
        for id, (field, value, _) in enumerate([*cases, cases[0]], 1):
            fields = [{"name": "ts", "type": "long"}, {"name": "id", "type": "long"}, field]
            registry.add(id, {"type": "record", "name": "Order", "fields": fields})
            records.append(framed(id, zigzag(START) + zigzag(id) + value))
        kafka.send("t", records)
        columns = {"__time": {"type": "timestamp", "from": "ts"}, "id": "long", "price": "double", "due": "timestamp"}
        c.create("t", columns, replicas=1, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        need(until(lambda: count(c, "t", f"id = {len(records)}"), 60), "the records were not read")
        for id, (field, _, wanted) in enumerate(cases, 1):
            stored = c.rows(f"SELECT {field['name']} FROM t WHERE id = {id}")
            said = f"{wanted} in the field {json.dumps(field)} is stored as {stored}"
            promised(stored == [[wanted]], said) if id > 1 else need(stored == [[wanted]], said)


run(main)
