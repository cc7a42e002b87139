#!/usr/bin/env python3
"""An absent `optional int64` is stored as 0, if another import leads to a newer version of its file in which it is a plain `int64`.

Promise: K5, and docs/guides/ingesting.md, which has a record rejected if the versions give a field different meanings.
Cause: decode/src/protobuf/versions.rs takes the newer field, and does not compare whether the two can be absent.
Right: null, as in the control, or a rejected record. Needs the Python package confluent-kafka.
"""
from _input import *

proto = lambda text: 'syntax = "proto3"; ' + text
money = lambda label: proto(f"message Money {{ int64 net = 1; {label} int64 tax = 2; }}")
SELLER = proto('import "money.proto"; message Seller {}')
ITEM = proto('import "money.proto"; message Item { Money price = 1; }')
ORDER = proto('import "seller.proto"; import "item.proto"; message Order { int64 id = 1; Item item = 2; Seller seller = 3; }')
SELLERS_MONEY = {1: money("optional"), 2: money("")}


def main():
    registry = Registry()
    for id, newer in SELLERS_MONEY.items():

        def register(name, version, text, *references):
            registry.replies[f"/subjects/{name}{id}/versions/{version}"] = (200, {"schema": text, "references": references})
            return {"name": f"{name}.proto", "subject": f"{name}{id}", "version": version}

        item, seller = register("item", 1, ITEM, register("money", 1, money("optional"))), register("seller", 1, SELLER, register("money", 2, newer))
        registry.add(id, ORDER, schemaType="PROTOBUF", references=[seller, item])
    with Cluster(*SMALL) as cluster, Kafka(cluster, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long", "tax": {"type": "long", "from": "item.price.tax"}}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "registry": registry.url})
        kafka.send("t", [framed(id, bytes([0, 8, id, 18, 4, 10, 2, 8, 50])) for id in SELLERS_MONEY])
        need(until(lambda: count(cluster, "t") + status_of(cluster, "t")["rejected"] == 2, 60), "the records were not read")
        need((rows := cluster.rows("SELECT tax FROM t WHERE id = 1")) == [[None]], f"the control was stored as {rows}")
        promised((rows := cluster.rows("SELECT tax FROM t WHERE id = 2")) in ([[None]], []), f"an absent value was stored as {rows}")


run(main)
