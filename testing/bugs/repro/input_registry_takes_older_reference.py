#!/usr/bin/env python3
"""If a schema refers to version 2 of a file, and to another file that still refers to version 1, records are read by version 1: Protobuf's new fields are silently null, and Avro's values land in the wrong columns.

Promise: docs/guides/ingesting.md, "Fields are found by name, so producers may add, remove and reorder them" (K5), and A14.
Cause: crates/decode/src/registry.rs, Connection::schema, keeps the first text that it meets for a name, and works through the references as a stack.
So the references of the last reference come before the schema's own earlier ones. Confluent's clients go from first to last, and give version 2 here.
Right: the version that the schema itself names, or a rejection.
Needs the Python package confluent-kafka.
"""
from _input import *

long = lambda name: {"name": name, "type": "long"}
record = lambda name, *fields: {"type": "record", "name": name, "fields": list(fields)}
proto = lambda text: 'syntax = "proto3"; ' + text
TEXTS = {
    "avro": {
        "names": ("Money", "Buyer"),
        "money": [record("Money", long("net"), long("tax")), record("Money", long("tax"), long("net"))],
        "buyer": record("Buyer", {"name": "credit", "type": ["null", "Money"]}),
        "order": record("Order", long("id"), {"name": "price", "type": "Money"}, {"name": "buyer", "type": "Buyer"}),
        "payload": lambda id: bytes([2 * id, 2 * 7, 2 * 50, 0]),
    },
    "protobuf": {
        "names": ("money.proto", "buyer.proto"),
        "money": [proto("message Money { int64 net = 1; }"), proto("message Money { int64 net = 1; int64 tax = 2; }")],
        "buyer": proto('import "money.proto"; message Buyer { Money credit = 1; }'),
        "order": proto('import "money.proto"; import "buyer.proto"; message Order { int64 id = 1; Money price = 2; Buyer buyer = 3; }'),
        "payload": lambda id: bytes([0, 8, id, 18, 4, 8, 50, 16, 7]),
    },
}


def main():
    registry = Registry()
    with Cluster(*SMALL) as cluster, Kafka(cluster, *TEXTS) as kafka:
        for base, (format, texts) in zip((10, 20), TEXTS.items()):
            money, buyer = (lambda version, name=name, of=of: {"name": name, "subject": f"{format}-{of}", "version": version} for name, of in zip(texts["names"], ("money", "buyer")))

            def register(reference, schema, *references):
                text = schema if isinstance(schema, str) else json.dumps(schema)
                registry.replies["/subjects/{subject}/versions/{version}".format(**reference)] = (200, {"schema": text, "references": references})

            for version in (1, 2):
                register(money(version), texts["money"][version - 1])
                register(buyer(version), texts["buyer"], money(version))
                registry.add(base + version, texts["order"], schemaType=format.upper(), references=[money(2), buyer(version)])
            columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long"}
            columns |= {name: {"type": "long", "from": f"price.{name}"} for name in ("net", "tax")}
            cluster.create(format, columns, source={"kafka": kafka.address, "format": format, "registry": registry.url})
            kafka.send(format, [framed(base + id, texts["payload"](id)) for id in (1, 2)])
            need(until(lambda: count(cluster, format) + status_of(cluster, format)["rejected"] == 2, 60), "the records were not read")
            rows = lambda id: cluster.rows(f"SELECT net, tax FROM {format} WHERE id = {id}")
            need(rows(2) == [[50, 7]], f"the control, in which all refer to version 2, gave {rows(2)}")
            promised(rows(1) in ([], [[50, 7]]), f"{format}: net = 50 and tax = 7 were stored as {rows(1)}, and nothing was rejected")


run(main)
