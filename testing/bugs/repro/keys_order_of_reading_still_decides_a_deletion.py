"""A row, its deletion and a later row give another result if the second partition is read first.

A row that is put back with its old version is lost, and a deleted row returns if a later change has a lower version.
Promise: docs/guides/changing-rows.md: Kafka's timestamps order a record without a value "among the key's changes in other partitions,
whichever is read first".
Cause: `Winner::after` in crates/scan/src/winners/mod.rs keeps one rank. An equal version replaces a row that was logged later, and
the deletion then takes both. A row that follows a deletion erases the memory of it.
Right: the row that was put back stays, and the deleted one never shows.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, has_saved, send
from harness import Cluster, need, now_ms, promised, run

# The partition and the version of each record, a second apart, and the results that are right.
HISTORIES = {
    "put_back": ([(0, 5), (0, None), (1, 5)], [[[2]]]),
    "made_anew": ([(0, 5), (1, None), (1, 1)], [[], [[2]]]),
}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, start = Kafka(c), now_ms() - 60_000
        for history, (records, allowed) in HISTORIES.items():
            for first, check in enumerate([need, promised]):
                name = f"{history}_{first}"
                kafka.create(name, partitions=2)
                create(c, name, {"id": "long", "v": "long", "step": "long"}, key=["id"], version="v", replicas=1, source={"kafka": kafka.address})
                as_read = sorted(enumerate(records), key=lambda it, first=first: it[1][0] != first)
                for sent, (step, (partition, v)) in enumerate(as_read, 1):
                    value = v and {"id": 1, "v": v, "step": step}
                    send(kafka, name, [({"id": 1}, value, {"partition": partition, "timestamp": start + 1000 * step})])
                    need(has_saved(c, name, sent), "a record was not saved")
                rows = c.rows(f"SELECT step FROM {name}")
                check(rows in allowed, f"{history}: with partition {first} read first, the rows are those of the steps {rows}")


run(main)
