"""After a schema goes from milliseconds to microseconds, an older change replaces a newer one if the `version` is a `long`.

Promise: KY1 (docs/guides/changing-rows.md): the highest version wins. In 0.4.0 it does here, and its guide advises a `long` for finer versions.
Cause: the column's unit is settled as milliseconds, and finer digits are dropped. `Table::new` in crates/decode/src/shaper.rs gives only
a timestamp its nanoseconds, and does not count the version as `identifying`.
Right: the newest change wins.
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
    has_saved,
    send,
)
from _sql import control, right
from harness import Cluster, need, run

MILLIS = 1767261600000
CHANGES = [(1, MILLIS, "first"), (2, MILLIS * 1000 + 5900, "newest"), (2, MILLIS * 1000 + 5100, "older")]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, registry = Kafka(c), Registry()
        for schema, unit in enumerate(["millis", "micros"], 1):
            registry.add(schema, avro_record("R", id="long", v={"type": "long", "logicalType": f"timestamp-{unit}"}, state="string"))
        source = {"kafka": kafka.address, "format": "avro", "registry": registry.url}
        for name, changes, check in [("one_schema", CHANGES[1:], control), ("two_schemas", CHANGES, right)]:
            kafka.create(name)
            create(c, name, {"id": "long", "v": "long", "state": "string"}, key=["id"], version="v", replicas=1, source=source)
            send(kafka, name, [(None, framed(schema, avro_long(1) + avro_long(v) + avro_bytes(state))) for schema, v, state in changes])
            need(has_saved(c, name, len(changes)), "the changes were not saved")
            check(c, f"SELECT state FROM {name}", [["newest"]])


run(main)
