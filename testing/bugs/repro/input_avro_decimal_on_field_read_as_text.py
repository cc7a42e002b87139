#!/usr/bin/env python3
"""An Avro decimal whose `logicalType` is written beside the field's `type` is still read as text, so 0.49 is stored as 1.0.

Promise: docs/reference/table-file.md: "A value converts if nothing is lost. One that does not convert rejects its record". It is the rest of
input_avro_decimal_read_as_text.py, for a common slip in hand-written schemas.
Cause: crates/decode/src/avro/schema.rs: the parser ignores a field's `logicalType`, and cell.rs, `Input::convert`, reads plain bytes as the text
of a number. Most values are rejected, but those whose bytes are ASCII digits are stored as other numbers.
Right: 0.49, or the record is rejected, or the table is refused.
"""
from _input import *

DECIMAL = {"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": 2}
FIELDS = {"control": {"type": DECIMAL}, "beside": DECIMAL}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, *FIELDS) as kafka:
        for name, field in FIELDS.items():
            kafka.send(name, [b"\x02\x31"])
            schema = json.dumps({"type": "record", "name": "R", "fields": [{"name": "v", **field}]})
            columns = [{"name": "__time", "type": "timestamp", "from": "$kafka.timestamp"}, {"name": "v", "type": "double"}]
            table = {"name": name, "columns": columns, "source": {"kafka": kafka.address, "format": "avro", "schema": schema}}
            if c.cli("table", "create", c.file("table.json", json.dumps(table)), check=name == "control").returncode:
                continue
            need(until(lambda: [it["offsets"]["saved"] for it in status_of(c, name)["partitions"]] == [1], 60), f"{name} was not read")
            rows = c.rows(f"SELECT v FROM {name}")
            need(name != "control" or rows == [[0.49]], f"the control gave {rows}")
            promised(rows in ([], [[0.49]]), f"0.49 is stored as {rows}")


run(main)
