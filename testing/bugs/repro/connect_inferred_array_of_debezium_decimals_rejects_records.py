"""`baton infer` makes `double[]` of an Avro array of Debezium's `VariableScaleDecimal` (PostgreSQL's `numeric[]`), and the table rejects each record that has one.

0.4.0 inferred `json`, and stored them all. A note of `infer` tells of the rejections.
Promise: docs/guides/ingesting.md: the decimals of Debezium work; and what 0.4.0 stored is still stored.
Cause: `other` in crates/decode/src/avro/mod.rs reads the record as a number wherever it infers, but `wants_scalar` is false for an array's elements.
Right: the inferred table stores both records.
"""
import json

from _connect_kit import SMALL, rejections, varint
from _input import Kafka, count
from harness import Cluster, need, now_ms, promised, run, until

DECIMAL = {"type": "record", "name": "io.debezium.data.VariableScaleDecimal", "fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}
ONE_AND_A_HALF = b"\x02\x02\x0f"


def main():
    with Cluster(*SMALL) as c, Kafka(c, "single", "listed") as kafka:
        cases = [("single", DECIMAL, ONE_AND_A_HALF, need), ("listed", {"type": "array", "items": DECIMAL}, b"\x02" + ONE_AND_A_HALF + b"\0", promised)]
        for topic, kind, value, judge in cases:
            fields = [{"name": "ts", "type": {"type": "long", "logicalType": "timestamp-millis"}}, {"name": "price", "type": kind}]
            schema = c.file(f"{topic}.avsc", json.dumps({"type": "record", "name": "Row", "fields": fields}))
            kafka.send(topic, [varint(2 * now_ms()) + value] * 2)
            c.cli("table", "create", "-", stdin=c.cli("infer", "--kafka", kafka.address, "--topic", topic, "--avro", "--schema-file", schema).stdout)
            need(until(lambda topic=topic: count(c, topic) == 2 or rejections(c, topic)), "nothing was read")
            judge(count(c, topic) == 2, f"the inferred table {topic} rejects its topic's records: {rejections(c, topic)}")


run(main)
