#!/usr/bin/env python3
"""Some Avro decimals are taken for text, so 0.0049 is stored as 1.0, and a Protobuf extension that the schema declares is silently null.

Promise: docs/guides/ingesting.md: "The logical types for dates, times, decimals and UUIDs are understood", "A value is converted if
nothing is lost", and "Paths use the field names of the `.proto` file".
Cause: under crates/decode/src/:
- avro/schema.rs, `AvroSchema::parse`: the parser drops a `decimal` whose scale is negative or above its precision (Oracle's NUMBER(2,4)), or
  that has no precision, and `Builder::add` makes plain bytes of `big-decimal`. cell.rs, `Input::convert`, then reads the bytes as text. Most
  such values are rejected by a number's column, but those whose bytes are ASCII digits are stored as other numbers.
- protobuf/schema.rs, `message`: `descriptor.fields()` leaves out extensions, in which OpenRTB's `.proto` has every exchange's own fields.
  They are skipped as unknown, even for a `json` column, which is to hold the whole value.
Right: the value is stored, or the record is rejected, or the table is refused.
"""
from _input import *

avro = lambda **type: ("avro", json.dumps({"type": "record", "name": "R", "fields": [{"name": "v", "type": {"type": "bytes", **type}}]}))
proto = lambda rest: ("protobuf", 'syntax = "proto2"; message R { optional Imp v = 1; } message Imp { optional int32 id = 1; ' + rest)
IMP = b"\x0a\x05\x08\x01\xa0\x06\x07"
# The schema, the record, the column's type, and a test of its value. The first two are controls.
CASES = {
    "decimal": (avro(logicalType="decimal", precision=4, scale=4), b"\x02\x31", "double", lambda it: it == 0.0049),
    "field": (proto("optional int32 deal = 100; }"), IMP, "json", lambda it: 7 in it.values()),
    "small_decimal": (avro(logicalType="decimal", precision=2, scale=4), b"\x02\x31", "double", lambda it: it == 0.0049),
    "big_decimal": (avro(logicalType="big-decimal"), b"\x06\x02\x31\x04", "string", lambda it: it == "0.49"),
    "extension": (proto("extensions 100 to 199; } extend Imp { optional int32 deal = 100; }"), IMP, "json", lambda it: 7 in it.values()),
}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as cluster, Kafka(cluster, *CASES) as kafka:
        for number, (name, ((format, schema), record, kind, is_right)) in enumerate(CASES.items()):
            kafka.send(name, [record])
            columns = [{"name": "__time", "type": "timestamp", "from": "$kafka.timestamp"}, {"name": "v", "type": kind}]
            table = {"name": name, "columns": columns, "source": {"kafka": kafka.address, "format": format, "schema": schema}}
            if cluster.cli("table", "create", cluster.file("table.json", json.dumps(table)), check=False).returncode and number > 1:
                continue
            need(until(lambda: [it["offsets"]["saved"] for it in status_of(cluster, name)["partitions"]] == [1], 60), f"{name} was not read")
            values = [value for value, in cluster.rows(f'SELECT v FROM "{name}"')]
            need(number > 1 or values and is_right(values[0]), f"the control {name} gave {values}")
            promised(all(map(is_right, values)), f"{name} is stored as {values}")


run(main)
