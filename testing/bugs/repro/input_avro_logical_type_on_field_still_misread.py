#!/usr/bin/env python3
"""An Avro decimal of the type `fixed` whose `logicalType` stands beside the field's type is read as text, so 125.94 is stored as 12.0. Such a date lands in 1970.

Promise: E6 and K5 of PROMISES.md: a value is converted only if nothing is lost, and the logical types for dates and decimals are understood.
Cause: `move_decimal_into_type` in crates/decode/src/avro/schema.rs moves only a decimal, and only onto `bytes`. Bytes that happen to be digits are then
parsed as a number by `Input::convert` in crates/decode/src/cell.rs, and a count of days is taken for milliseconds.
Right: the value that the schema declares, or a rejected record.
"""
from _input import *

START = 1_700_000_000_000


def zigzag(number):
    number, out = number << 1, b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def main():
    decimal, fixed = {"logicalType": "decimal", "precision": 4, "scale": 2}, {"type": "fixed", "name": "Price", "size": 2}
    price, day = (12594).to_bytes(2, "big"), zigzag(19800)
    cases = [
        ({"name": "price", "type": {**fixed, **decimal}}, price, 125.94),
        ({"name": "due", "type": {"type": "int", "logicalType": "date"}}, day, "2024-03-18T00:00:00.000Z"),
        ({"name": "price", "type": fixed, **decimal}, price, 125.94),
        ({"name": "due", "type": "int", "logicalType": "date"}, day, "2024-03-18T00:00:00.000Z"),
        ({"name": "price", "type": {"type": ["null", "bytes"], **decimal}}, b"\2\4" + price, 125.94),
        ({"name": "price", "type": {"type": "bytes", "connect.name": "org.apache.kafka.connect.data.Decimal", "connect.parameters": {"scale": "2"}}}, b"\4" + price, 125.94),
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
            promised(stored in ([[wanted]], []), said) if id > 2 else need(stored == [[wanted]], said)


run(main)
