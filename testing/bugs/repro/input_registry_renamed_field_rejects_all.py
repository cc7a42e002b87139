#!/usr/bin/env python3
"""All records of a Protobuf schema are rejected if two versions of a shared import differ in a field that neither the records nor the table use.

Promise: K5 and docs/guides/ingesting.md, "producers may add, remove and reorder" fields.
Cause: `has_fields_of` in decode/src/protobuf/schema.rs compares every message of every file, also those that the record's type cannot reach.
Right: the records are stored, as in the control, since both versions read them alike.
Needs the Python package confluent-kafka.
"""
from _input import *

proto = lambda text: 'syntax = "proto3"; ' + text
MONEY = "message Money { int64 net = 1; int64 tax = 2; } "
COMMON = [proto(MONEY + f"message Address {{ {fields} }}") for fields in ("string zip = 1;", "reserved 1; string postcode = 2;")]
SELLER = proto('import "common.proto"; message Seller { Money fee = 1; }')
ORDER = proto('import "seller.proto"; import "common.proto"; message Order { int64 id = 1; Money price = 2; Seller seller = 3; }')


def main():
    registry = Registry()
    common = lambda version: {"name": "common.proto", "subject": "common", "version": version}
    for version, text in enumerate(COMMON, 1):
        registry.replies[f"/subjects/common/versions/{version}"] = (200, {"schema": text})
        registry.replies[f"/subjects/seller/versions/{version}"] = (200, {"schema": SELLER, "references": [common(version)]})
        registry.add(version, ORDER, schemaType="PROTOBUF", references=[{"name": "seller.proto", "subject": "seller", "version": version}, common(1)])
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as cluster, Kafka(cluster, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long"}
        columns |= {name: {"type": "long", "from": f"price.{name}"} for name in ("net", "tax")}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "registry": registry.url})
        kafka.send("t", [framed(id, bytes([0, 8, id, 18, 4, 8, 50, 16, 7])) for id in (1, 2)])
        need(until(lambda: count(cluster, "t") + status_of(cluster, "t")["rejected"] == 2, 60), "the records were not read")
        rows = lambda id: cluster.rows(f"SELECT net, tax FROM t WHERE id = {id}")
        need(rows(1) == [[50, 7]], f"the control, in which all refer to version 1, gave {rows(1)}")
        promised(rows(2) == [[50, 7]], f"a sound record gave {rows(2)}: {status_of(cluster, 't')['last_rejected']}")


run(main)
