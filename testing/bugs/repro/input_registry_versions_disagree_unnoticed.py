#!/usr/bin/env python3
"""Where two versions of a Protobuf import disagree on a map's values, an enum's numbers or a field's message, wrong values are stored.

Promise: K5, and docs/guides/ingesting.md: "A record is rejected if the table reads ... a field to which the versions give different meanings".
Cause: in decode/src/protobuf/versions.rs, `add_version` keeps the newer name of an enum's number, and `can_read` takes any two enums or messages for
alike. A dispute within a map's entry is noted, but only `Walk::object` looks at `other_names`, and maps do not go through it.
Right: the value that was written, as in the control, or a rejected record.
Needs the Python package confluent-kafka.
"""
from _input import *

proto = lambda text: 'syntax = "proto3"; ' + text
money = lambda second, more="": proto(f"message Money {{ int64 net = 1; {second} }} {more}")
MAP, PAIR = bytes([18, 5, 10, 1, 97, 16, 7]), bytes([18, 2, 8, 7])
# The item's version, the seller's, the field as the item's version writes it, and its `tax` and `more.a`.
CASES = [
    (money("map<string, int64> more = 2;"), money("map<string, int64> more = 2;"), MAP, [None, 7]),
    (money("map<string, int64> more = 2;"), money("map<string, sint64> more = 2;"), MAP, [None, 7]),
    (money("map<string, int64> more = 2;"), money("map<string, int32> more = 2;"), bytes([18, 9, 10, 1, 97, 16, 135, 128, 128, 128, 16]), [None, 7 + 2**32]),
    (money("Tax tax = 2;", "enum Tax { NONE = 0; HIGH = 1; LOW = 2; }"), money("Tax tax = 2;", "enum Tax { NONE = 0; LOW = 1; HIGH = 2; }"), bytes([16, 1]), ["HIGH", None]),
    (money("A more = 2;", "message A { int64 a = 1; }"), money("B more = 2;", "message B { int64 b = 1; }"), PAIR, [None, 7]),
    (money("A more = 2;", "message A { int64 a = 1; }"), money("B more = 2;", "message B { int64 b = 1; int64 a = 2; }"), PAIR, [None, 7]),
    (money("A more = 2;", "message A { int64 a = 1; }"), money("repeated A more = 2;", "message A { int64 a = 1; }"), PAIR, [None, 7]),
    (money("A more = 2;", "message A { int64 a = 1; }"), money("map<int64, int64> more = 2;"), PAIR, [None, 7]),
    (money("Old tax = 2;", "enum Old { NONE = 0; HIGH = 1; }"), money("New tax = 2;", "enum New { NONE = 0; LOW = 1; }"), bytes([16, 1]), ["HIGH", None]),
    (money("bool tax = 2;"), money("Tax tax = 2;", "enum Tax { NONE = 0; LOW = 1; }"), bytes([16, 1]), ["true", None]),
    (money("repeated int64 tax = 2;"), money("string tax = 2;"), bytes([18, 1, 65]), ["[65]", None]),
]
# What does not depend on the version must still be stored.
SOUND = [
    (money("A more = 2;", "message A { int64 a = 1; A next = 2; }"), money("B more = 2;", "message B { int64 a = 1; B next = 2; }"), PAIR, [None, 7]),
    (money("map<string, int32> more = 2;"), money("map<string, int64> less = 2;"), MAP, [None, 7]),
    (money("Old tax = 2;", "enum Old { NONE = 0; HIGH = 1; }"), money("New tax = 2;", "enum New { NONE = 0; HIGH = 1; }"), bytes([16, 1]), ["HIGH", None]),
    (money("Tax tax = 2;", "enum Tax { NONE = 0; HIGH = 1; LOW = 2; }"), money("Tax tax = 2;", "enum Tax { NONE = 0; HIGH = 1; LESS = 2; }"), bytes([16, 1]), ["HIGH", None]),
    (money("map<string, E> more = 2;", "enum E { NONE = 0; OLD = 7; }"), money("map<string, E> more = 2;", "enum E { NONE = 0; NEW = 7; }"), MAP, [None, 7]),
    (money("map<string, int32> more = 2;"), money("map<string, E> more = 2;", "enum E { NONE = 0; NEW = 7; }"), MAP, [None, 7]),
]
SELLER = proto('import "money.proto"; message Seller {}')
ITEM = proto('import "money.proto"; message Item { Money price = 1; }')
ORDER = proto('import "seller.proto"; import "item.proto"; message Order { int64 id = 1; Item item = 2; Seller seller = 3; }')


def main():
    registry, cases = Registry(), dict(enumerate(CASES + SOUND, 1))
    for id, (older, newer, *_) in cases.items():

        def register(name, version, text, *references):
            registry.replies[f"/subjects/{name}{id}/versions/{version}"] = (200, {"schema": text, "references": references})
            return {"name": f"{name}.proto", "subject": f"{name}{id}", "version": version}

        item, seller = register("item", 1, ITEM, register("money", 1, older)), register("seller", 1, SELLER, register("money", 2, newer))
        registry.add(id, ORDER, schemaType="PROTOBUF", references=[seller, item])
    with Cluster(*SMALL) as cluster, Kafka(cluster, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "id": "long"}
        columns |= {"tax": {"type": "string", "from": "item.price.tax"}, "a": {"type": "long", "from": "item.price.more.a"}}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "registry": registry.url})
        kafka.send("t", [framed(id, bytes([0, 8, id, 18, len(field) + 2, 10, len(field)]) + field) for id, (_, _, field, _) in cases.items()])
        need(until(lambda: count(cluster, "t") + status_of(cluster, "t")["rejected"] == len(cases), 60), "the records were not read")
        for id, (older, newer, _, wanted) in cases.items():
            rows = cluster.rows(f"SELECT tax, a FROM t WHERE id = {id}")
            (promised if id > 1 else need)(rows == [wanted] or 1 < id <= len(CASES) and not rows, f"written by {older} beside {newer}, {wanted} was stored as {rows}")


run(main)
