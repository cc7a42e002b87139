#!/usr/bin/env python3
"""While a registry answers 403 for a schema whose id is far from all others, a lone sound record of it is rejected instead of waiting.

Promise: K4, "While the schema registry cannot be reached or refuses the credentials, the partition is `slowed`, and nothing is rejected".
Cause: the record and the registry's answers are the very same as for the stray record in the control of
input_stray_record_stalls_behind_forbidden_id.py, which was rejected without the operator's word.
Right: the record is stored once the credentials cover its schema, without a replay.
"""
from _input import *

SCHEMA, FAR_ID = {"type": "record", "name": "R", "fields": [{"name": "n", "type": "long"}]}, 77_000_000


def main():
    registry = Registry()
    registry.add(7, SCHEMA)
    registry.replies[f"/schemas/ids/{FAR_ID}"] = (403, {"error_code": 40301, "message": "denied"})
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c, Kafka(c, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "n": "long"}
        c.create("t", columns, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        kafka.send("t", [framed(7, b"\x02")])
        need(until(lambda: count(c, "t") == 1, 60), "a record of the allowed schema is not stored")
        kafka.send("t", [framed(FAR_ID, b"\x02")])
        until(lambda: status_of(c, "t")["rejected"], 20)
        registry.add(FAR_ID, SCHEMA)
        promised(until(lambda: count(c, "t") == 2, 10), "a sound record was rejected while the registry forbade its schema")


run(main)
