"""After the upgrade, a deletion removes another row, although the last record showed that the Kafka keys are not the table's.

Promise: docs/guides/changing-rows.md: if deletions could remove another row, the partition is slowed at the first one.
Cause: `as_findings` in crates/types/src/key_format.rs makes findings with nothing disproved of 0.4's empty set of formats, so a
declared `key_format` is trusted until the next record with a value.
Right: the partition waits, as that of a new table does.
"""
from _drivers_kit import ONE_OF_EACH
from _durable import Kafka
from _keys_kit import create, has_saved, send
from _upgrade import V0_4, OldCluster
from harness import need, promised, run


def fill(c, kafka, name):
    kafka.create(name)
    create(c, name, {"id": "long"}, key=["id"], source={"kafka": kafka.address, "key_format": "text"})
    send(kafka, name, [(b"2", {"id": 1, "customer": 2}), (b"7", {"id": 2, "customer": 7})])
    need(has_saved(c, name, 2), "the records were not saved")


def left(c, kafka, name):
    send(kafka, name, [(b"2", None)])
    has_saved(c, name, 3, 8)
    return c.rows(f"SELECT id FROM {name} ORDER BY 1")


def main():
    with OldCluster(V0_4, *ONE_OF_EACH) as c:
        kafka = Kafka(c)
        fill(c, kafka, "earlier")
        c.upgrade()
        fill(c, kafka, "later")
        need(left(c, kafka, "later") == [[1], [2]], "the control with a new table failed")
        rows = left(c, kafka, "earlier")
        promised([2] in rows, f"the deletion of customer 2 removed order 2, and left {rows}")


run(main)
