#!/usr/bin/env python3
"""A partition waits for good at its first deletion if the key is Debezium's `VariableScaleDecimal`, or a `Date` or `Duration` of Protobuf.

Promise: KY4 (docs/guides/changing-rows.md): a record without a value deletes its key's row.
Cause: a Kafka key was read whole, so these records stayed objects, which no key's column takes.
Right: the row goes, and the other stays.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import (
    Kafka,
    Registry,
    avro_bytes,
    avro_long,
    avro_record,
    create,
    framed,
    saved,
    send,
    status_of,
)
from harness import Cluster, need, promised, run, until

DECIMAL = {**avro_record("VariableScaleDecimal", scale="int", value="bytes"), "namespace": "io.debezium.data", "connect.name": "io.debezium.data.VariableScaleDecimal"}
IMPORTS = 'syntax = "proto3"; import "google/type/date.proto"; import "google/protobuf/duration.proto"; import "confluent/type/decimal.proto";'


def decimal(number):
    return avro_long(0) + avro_bytes(bytes([number]))


def message(*fields):
    """The first message of a schema, whose first field has these bytes."""
    return bytes([0, 0x0A, len(fields), *fields])


# The field's type, the column, and how the field is written.
CASES = {
    "of_debezium": (DECIMAL, "long", decimal),
    "of_date": ("google.type.Date", "date", lambda n: message(0x08, 0xEA, 0x0F, 0x10, 1, 0x18, n)),
    "of_day": ("google.type.Date", {"type": "long", "from": "id.day"}, lambda n: message(0x08, 0xEA, 0x0F, 0x10, 1, 0x18, n)),
    "of_duration": ("google.protobuf.Duration", "string", lambda n: message(0x08, n)),
    "of_nanos": ("google.protobuf.Duration", "long", lambda n: message(0x08, n)),
    "of_decimal": ("confluent.type.Decimal", "string", lambda n: message(0x0A, 1, n, 0x18, 2)),
}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, registry = Kafka(c), Registry()
        for schema, (name, (kind, column, written)) in enumerate(CASES.items(), 1):
            if is_avro := kind is DECIMAL:
                registry.add(schema, avro_record("R", id=kind))
            else:
                registry.add(schema, f"{IMPORTS} message R {{ {kind} id = 1; }}", schemaType="PROTOBUF")
            kafka.create(name)
            source = {"kafka": kafka.address, "format": "avro" if is_avro else "protobuf", "registry": registry.url}
            create(c, name, {"id": column, "fate": {"type": "string", "from": "$kafka.headers.fate"}}, key=["id"], replicas=1, source=source)
            gone, kept = (framed(schema, written(n)) for n in (1, 2))
            send(kafka, name, [(gone, gone), (kept, kept, {"headers": {"fate": "kept"}}), (gone, None)])
        for name in CASES:
            need(until(lambda name=name: saved(c, name) == 3 or "without a value" in str(status_of(c, name).get("problem")), 60), "the records were not read")
            rows = c.rows(f"SELECT fate FROM {name}")
            promised(rows == [["kept"]], f"{name} has {rows}, and the problem {status_of(c, name)['problem']}")


run(main)
