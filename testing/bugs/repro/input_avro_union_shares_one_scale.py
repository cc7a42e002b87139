#!/usr/bin/env python3
"""All variants of an Avro union get the scale and the logical type of the first that has one, so 1.2594 is stored as 125.94.

Promise: E6 and K5 of PROMISES.md: a value is converted only if nothing is lost, and the logical type for decimals is understood.
Cause: `note_misplaced_type` in decode/src/avro/schema.rs noted one logical type and one scale for a whole field.
Right: each variant is read as it is declared. If two scales contradict each other, the record is rejected.
"""
from _input import *


def main():
    fixed = lambda name, **more: {"type": "fixed", "name": name, "size": 2, **more}
    named = lambda scale, name="P": {"type": name, "logicalType": "decimal", "scale": scale}
    both = {"type": [fixed("A", scale=2), fixed("B", scale=4)], "logicalType": "decimal"}
    # 12594 is the text "12". The field, its variant with any length, and what is stored.
    cases = [
        (both, b"\0", [["125.94"]]),
        (both, b"\2", [["1.2594"]]),
        ({"type": [named(2), named(4, "Q")]}, b"\2", [["1.2594"]]),
        ({"type": ["bytes", named(2)]}, b"\0\4", [["12"]]),
        ({"type": ["bytes", named(2)]}, b"\2", [["125.94"]]),
        ({**both, "scale": 2}, b"\2", []),
    ]
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        registry = Registry()
        first = [{"name": "id", "type": "long"}, {"name": "p", "type": fixed("P")}, {"name": "q", "type": fixed("Q")}]
        for id, (field, *_) in enumerate(cases, 1):
            registry.add(id, {"type": "record", "name": "Order", "fields": [*first, {"name": "price", **field}]})
        kafka.send("t", [framed(id, bytes([2 * id]) + b"ppqq" + variant + b"12") for id, (_, variant, _) in enumerate(cases, 1)])
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long", "price": "string"}
        c.create("t", columns, replicas=1, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        need(until(lambda: count(c, "t") + status_of(c, "t")["rejected"] == len(cases), 60), "the records were not read")
        for id, (field, _, wanted) in enumerate(cases, 1):
            stored = c.rows(f"SELECT price FROM t WHERE id = {id}")
            (promised if id > 1 else need)(stored == wanted, f"{wanted} in {json.dumps(field)} is stored as {stored}")


run(main)
