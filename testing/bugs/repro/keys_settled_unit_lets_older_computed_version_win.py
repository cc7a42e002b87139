"""After a schema goes from milliseconds to microseconds, an older change still replaces a newer one if the `version` is a computed number.

Promise: KY1 (docs/guides/changing-rows.md): the highest version wins. In 0.4.0 it does here.
Cause: the input is cut to its settled unit, and `nanos_of` in crates/decode/src/nanos.rs has no twin for arithmetic, or for a copy into a double.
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
VERSIONS = {
    "chosen": {"type": "long", "as": "COALESCE(changed, 0)"},
    "weighed": {"type": "long", "as": "changed * 2 + CASE WHEN state = 'gone' THEN 1 ELSE 0 END"},
    "copied": {"type": "double", "as": "changed"},
    "cast": {"type": "double", "as": "CAST(changed AS DOUBLE)"},
}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, registry = Kafka(c), Registry()
        for schema, unit in enumerate(["millis", "micros"], 1):
            registry.add(schema, avro_record("R", id="long", changed={"type": "long", "logicalType": f"timestamp-{unit}"}, state="string"))
        source = {"kafka": kafka.address, "topic": "changes", "format": "avro", "registry": registry.url}
        kafka.create("changes")
        send(kafka, "changes", [(None, framed(schema, avro_long(1) + avro_long(v) + avro_bytes(state))) for schema, v, state in CHANGES])
        for name, version in VERSIONS.items():
            create(c, name, {"id": "long", "changed": "long", "state": "string", "v": version}, key=["id"], version="v", replicas=1, source=source)
            need(has_saved(c, name, len(CHANGES)), "the changes were not saved")
            (control if name == "chosen" else right)(c, f"SELECT state FROM {name}", [["newest"]])


run(main)
