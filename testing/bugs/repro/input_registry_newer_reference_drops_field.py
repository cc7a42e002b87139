#!/usr/bin/env python3
"""A Protobuf field is silently null if the schema's own version of its file has it, and another import leads to a newer version that lacks it.

Promise: K5 and A14, docs/guides/ingesting.md, "producers may add, remove and reorder" fields, and no record's value is dropped silently.
Cause: `References::imports` in decode/src/references.rs takes the newest version of a file, whatever that has removed or renamed.
Right: the field is read, as in the control and as before 934d639, or the record is rejected.
Needs the Python package confluent-kafka.
"""
from _input import *

proto = lambda text: 'syntax = "proto3"; ' + text
MONEY = [proto("message Money { int64 net = 1; int64 tax = 2; }"), proto("message Money { int64 net = 1; reserved 2; }")]
SELLER = proto('import "money.proto"; message Seller { Money fee = 1; }')
ORDER = proto('import "seller.proto"; import "money.proto"; message Order { int64 id = 1; Money price = 2; Seller seller = 3; }')


def main():
    registry = Registry()
    money = lambda version: {"name": "money.proto", "subject": "money", "version": version}
    for version, text in enumerate(MONEY, 1):
        registry.replies[f"/subjects/money/versions/{version}"] = (200, {"schema": text})
        registry.replies[f"/subjects/seller/versions/{version}"] = (200, {"schema": SELLER, "references": [money(version)]})
        registry.add(version, ORDER, schemaType="PROTOBUF", references=[{"name": "seller.proto", "subject": "seller", "version": version}, money(1)])
    with Cluster(*SMALL) as cluster, Kafka(cluster, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long"}
        columns |= {name: {"type": "long", "from": f"price.{name}"} for name in ("net", "tax")}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "registry": registry.url})
        kafka.send("t", [framed(id, bytes([0, 8, id, 18, 4, 8, 50, 16, 7])) for id in (1, 2)])
        need(until(lambda: count(cluster, "t") + status_of(cluster, "t")["rejected"] == 2, 60), "the records were not read")
        rows = lambda id: cluster.rows(f"SELECT net, tax FROM t WHERE id = {id}")
        need(rows(1) == [[50, 7]], f"the control, in which all refer to version 1, gave {rows(1)}")
        promised(rows(2) in ([], [[50, 7]]), f"the price's net = 50 and tax = 7 were stored as {rows(2)}")


run(main)
