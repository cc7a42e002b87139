#!/usr/bin/env python3
"""If a Protobuf schema names version 1 of a file, and imports another that needs version 2, that one's new fields are now silently null, or all records are rejected.

Promise: docs/guides/ingesting.md, "Fields are found by name, so producers may add, remove and reorder them" (K5), and A14. Before 7028f78b both were read.
Cause: crates/decode/src/references.rs, References::imports, prefers the version that the schema itself names, even if an import was registered against a newer one.
A producer has one copy of each file, which must be the newer. Right: the newest version, or at least the one with which everything compiles.
Needs the Python package confluent-kafka.
"""
from _input import *

proto = lambda text: 'syntax = "proto3"; ' + text
MONEY = [proto("message Money { int64 net = 1; }"), proto("message Money { int64 net = 1; int64 tax = 2; } message Fee { int64 net = 1; int64 tax = 2; }")]
ORDER = proto('import "money.proto"; import "seller.proto"; message Order { int64 id = 1; Money price = 2; Seller seller = 3; }')


def main():
    registry = Registry()
    money = lambda version: {"name": "money.proto", "subject": "money", "version": version}
    for version, text in enumerate(MONEY, 1):
        registry.replies[f"/subjects/money/versions/{version}"] = (200, {"schema": text})
    for kind in "Money", "Fee":
        seller = proto(f'import "money.proto"; message Seller {{ {kind} fee = 1; }}')
        registry.replies[f"/subjects/seller-{kind}/versions/1"] = (200, {"schema": seller, "references": [money(2)]})
    cases = {1: (2, "Money"), 2: (1, "Money"), 3: (1, "Fee")}  # The version that the schema itself names, and the type of the seller's fee.
    for id, (version, kind) in cases.items():
        registry.add(id, ORDER, schemaType="PROTOBUF", references=[money(version), {"name": "seller.proto", "subject": f"seller-{kind}", "version": 1}])
    with Cluster(*SMALL) as cluster, Kafka(cluster, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long"}
        columns |= {name: {"type": "long", "from": f"seller.fee.{name}"} for name in ("net", "tax")}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "registry": registry.url})
        kafka.send("t", [framed(id, bytes([0, 8, id, 26, 6, 10, 4, 8, 50, 16, 7])) for id in cases])
        need(until(lambda: count(cluster, "t") + status_of(cluster, "t")["rejected"] == 3, 60), "the records were not read")
        rows = lambda id: cluster.rows(f"SELECT net, tax FROM t WHERE id = {id}")
        need(rows(1) == [[50, 7]], f"the control, in which all refer to version 2, gave {rows(1)}")
        promised(rows(2) == [[50, 7]], f"the seller's net = 50 and tax = 7 were stored as {rows(2)}")
        promised(rows(3) == [[50, 7]], f"with a message that only version 2 has, the record gave {rows(3)}")


run(main)
