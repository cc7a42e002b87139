#!/usr/bin/env python3
"""An absent `optional int64` is stored as 0, if another import leads to a newer version of its file in which it is a plain `int64`.

Promise: K5, and docs/guides/ingesting.md, which has a record rejected if the versions give a field different meanings.
Cause: decode/src/protobuf/versions.rs takes the newer field, and does not compare whether the two can be absent.
Right: null, as in the control, or a rejected record. Needs the Python package confluent-kafka.
"""
from _input import *

proto = lambda text: 'syntax = "proto3"; ' + text
money = lambda second: proto(f"message Money {{ int64 net = 1; {second} }}")
PLAIN, OPTIONAL, SEVEN = "int64 tax = 2;", "optional int64 tax = 2;", bytes([16, 7])
# The item's version, the seller's, what the item's version writes beside `net`, and what may be stored.
CASES = [
    (OPTIONAL, OPTIONAL, b"", [[[None]]]),
    (OPTIONAL, PLAIN, b"", [[[None]], []]),
    (PLAIN, OPTIONAL, b"", [[[0]], []]),
    (OPTIONAL, "int64 vat = 2;", b"", [[[None]], []]),
    ("optional double tax = 2;", PLAIN, b"", [[[None]], []]),
    ("oneof due { int64 tax = 2; int64 tip = 3; }", PLAIN, bytes([24, 1]), [[[None]], []]),
    (OPTIONAL, PLAIN, SEVEN, [[[7]]]),
    (PLAIN, OPTIONAL, SEVEN, [[[7]]]),
    (PLAIN + " int64 tip = 3;", "oneof due { int64 tax = 2; int64 tip = 3; }", SEVEN + bytes([24, 1]), [[[7]]]),
]
SELLER = proto('import "money.proto"; message Seller {}')
ITEM = proto('import "money.proto"; message Item { Money price = 1; }')
ORDER = proto('import "seller.proto"; import "item.proto"; message Order { int64 id = 1; Item item = 2; Seller seller = 3; }')


def main():
    registry, cases = Registry(), dict(enumerate(CASES, 1))
    for id, (older, newer, *_) in cases.items():

        def register(name, version, text, *references):
            registry.replies[f"/subjects/{name}{id}/versions/{version}"] = (200, {"schema": text, "references": references})
            return {"name": f"{name}.proto", "subject": f"{name}{id}", "version": version}

        item, seller = register("item", 1, ITEM, register("money", 1, money(older))), register("seller", 1, SELLER, register("money", 2, money(newer)))
        registry.add(id, ORDER, schemaType="PROTOBUF", references=[seller, item])
    with Cluster(*SMALL) as cluster, Kafka(cluster, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long", "tax": {"type": "long", "from": "item.price.tax"}}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "registry": registry.url})
        kafka.send("t", [framed(id, bytes([0, 8, id, 18, len(tax) + 4, 10, len(tax) + 2, 8, 50]) + tax) for id, (_, _, tax, _) in cases.items()])
        need(until(lambda: count(cluster, "t") + status_of(cluster, "t")["rejected"] == len(cases), 60), "the records were not read")
        for id, (older, newer, tax, allowed) in cases.items():
            rows = cluster.rows(f"SELECT tax FROM t WHERE id = {id}")
            (promised if id > 1 else need)(rows in allowed, f"written by `{older}` beside `{newer}`, {tax} was stored as {rows}")


run(main)
