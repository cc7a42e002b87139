#!/usr/bin/env python3
"""An Avro `long` of milliseconds with `"logicalType": "date"` beside its type has every record rejected. It used to be stored rightly.

Promise: K5 of PROMISES.md. Avro defines `date` only for an `int`, and says that a reader ignores a logical type that does not fit.
Cause: `with_logical_type` in decode/src/avro/schema.rs sees `Type::Long` for both `int` and `long`, and makes days of either.
Right: the milliseconds are stored, as in the control, where the logical type stands within the type.
"""
from _input import *

START = 1_700_000_000_000


def zigzag(number):
    number, out = number << 1, b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def main():
    millis, time = zigzag(1709625601000), "2024-03-05T08:00:01.000Z"
    cases = [
        ({"name": "due", "type": {"type": "long", "logicalType": "date"}}, millis, time),
        ({"name": "due", "type": "long", "logicalType": "date"}, millis, time),
        ({"name": "due", "type": ["null", "long"], "logicalType": "date"}, b"\2" + millis, time),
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
            (promised if id > 1 else need)(stored == [[wanted]], said)


run(main)
