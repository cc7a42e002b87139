#!/usr/bin/env python3
"""A Protobuf field is silently null if two imports lead to two versions of a file that the schema does not name itself, and the newer lacks it.

Promise: K5 and A14, docs/guides/ingesting.md, "producers may add, remove and reorder" fields, and no record's value is dropped silently.
Cause: decode/src/references.rs chose one version of each file for the whole schema.
Right: the field is read, as in the control. Where the versions give it two meanings, the record is rejected.
Needs the Python package confluent-kafka.
"""
from _input import *

proto = lambda text: 'syntax = "proto3"; ' + text
money = lambda second, more="": proto(f"message Money {{ int64 net = 1; {second} }} {more}")
TAX, READ, REJECTED = "int64 tax = 2;", [[50, "7"]], []
# The item's version, the seller's, and what a price with 50 in field 1 and 7 in field 2 gives.
CASES = [
    (money(TAX), money(TAX), READ),
    (money(TAX), money("reserved 2;"), READ),
    (money(TAX), money("int64 vat = 2;"), READ),
    (money(TAX), money("reserved 2; int64 tip = 3;"), READ),
    (money("int32 tax = 2;"), money(TAX), READ),
    (money(TAX), proto("message Other {}"), READ),
    (money(TAX + " Note note = 5;", "message Note { Money more = 1; }"), money(""), READ),
    (money("Tax tax = 2;", "enum Tax { NONE = 0; HIGH = 7; }"), money("Tax tax = 2;", "enum Tax { NONE = 0; }"), [[50, "HIGH"]]),
    (money(TAX), money("sint64 tax = 2;"), REJECTED),
    (money(TAX), money("reserved 2; int64 tax = 3;"), REJECTED),
    (proto("message Money { int64 net = 1; int64 tax = 2; }"), proto("message Money { int64 tax = 1; int64 net = 2; }"), REJECTED),
]
SELLER = proto('import "money.proto"; message Seller {}')
ITEM = proto('import "money.proto"; message Item { Money price = 1; }')
ORDER = proto('import "seller.proto"; import "item.proto"; message Order { int64 id = 1; Item item = 2; Seller seller = 3; }')


def main():
    registry, cases = Registry(), dict(enumerate(CASES, 1))
    for id, (older, newer, _) in cases.items():

        def register(name, version, text, *references):
            registry.replies[f"/subjects/{name}{id}/versions/{version}"] = (200, {"schema": text, "references": references})
            return {"name": f"{name}.proto", "subject": f"{name}{id}", "version": version}

        item, seller = register("item", 1, ITEM, register("money", 1, older)), register("seller", 1, SELLER, register("money", 2, newer))
        registry.add(id, ORDER, schemaType="PROTOBUF", references=[seller, item])
    with Cluster(*SMALL) as cluster, Kafka(cluster, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long"}
        columns |= {name: {"type": kind, "from": f"item.price.{name}"} for name, kind in [("net", "long"), ("tax", "string")]}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "registry": registry.url})
        kafka.send("t", [framed(id, bytes([0, 8, id, 18, 6, 10, 4, 8, 50, 16, 7])) for id in cases])
        need(until(lambda: count(cluster, "t") + status_of(cluster, "t")["rejected"] == len(cases), 60), "the records were not read")
        for id, (older, newer, wanted) in cases.items():
            rows = cluster.rows(f"SELECT net, tax FROM t WHERE id = {id}")
            (promised if id > 1 else need)(rows == wanted, f"written by {older} beside {newer}, net = 50 and tax = 7 were stored as {rows}")


run(main)
