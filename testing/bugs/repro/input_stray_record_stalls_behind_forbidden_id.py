#!/usr/bin/env python3
"""One stray record that starts with zeros holds up its partition for good if the registry forbids that id, and no skip gets past it.

Promise: docs/reference/table-file.md: a record that does not convert is rejected, and those around it are stored.
Cause: crates/decode/src/registry.rs assumed that a stray record names any of two billion ids. But one passes the check of the first
byte only if that is zero, and then often has more zeros: any small big-endian long names the id 0, which is near every id in use.
Right: the record behind it is stored, by itself or after `baton table skip`. For another id than 0, that takes `source.stray_schemas`.
"""
from _input import *


def main():
    registry = Registry()
    registry.add(7, {"type": "record", "name": "R", "fields": [{"name": "n", "type": "long"}]})
    registry.replies |= {f"/schemas/ids/{id}": (403, {"error_code": 40301, "message": "denied"}) for id in (0, 77_000_000)}
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "n": "long"}
        table = c.create("t", columns, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        kafka.send("t", [framed(77_000_000, b"\x02"), framed(7, b"\x02")])
        promised(until(lambda: "add 77000000 to source.stray_schemas" in str(status_of(c, "t")), 60), "the status does not say how to go on")
        table["source"]["stray_schemas"] = [77_000_000]
        c.cli("table", "update", c.file("t.json", json.dumps(table)))
        promised(until(lambda: count(c, "t") == 1, 60), "a stray record holds up the partition though the table names its id")
        kafka.send("t", [(5).to_bytes(8, "big"), framed(7, b"\x04")])
        if not until(lambda: count(c, "t") == 2, 30):
            skip = c.cli("table", "skip", "t", 0, "--yes", check=False)
            promised(until(lambda: count(c, "t") == 2, 10), f"the record behind a stray one is not stored, and a skip says: {skip.stderr}")


run(main)
