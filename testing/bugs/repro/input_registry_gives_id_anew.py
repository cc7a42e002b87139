#!/usr/bin/env python3
"""After a registry was restored and has given an id to another schema, records are read by the former one for up to 30 s.

Promise: K5, fields are found by name; README, never silently wrong.
Cause: crates/decode/src/registry.rs asks again for a schema that it has only every 30 s.
Right: a record is read by the schema that its id had when it was written.
"""
from _input import *


def main():
    schema = lambda names: {"type": "record", "name": "E", "fields": [{"name": name, "type": "long"} for name in names]}
    registry = Registry()
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "a": "long", "b": "long"}
        c.create("t", columns, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        for stored, (names, body) in enumerate([("ab", b"\2\4"), ("ba", b"\4\2")], 1):
            registry.add(1, schema(names))
            kafka.send("t", [framed(1, body)])
            need(until(lambda: count(c, "t") == stored, 60), "a record is not stored")
        promised((rows := c.rows("SELECT DISTINCT a, b FROM t")) == [[1, 2]], f"two records of a = 1 and b = 2 were stored as {rows}")


run(main)
