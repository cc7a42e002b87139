"""Objects that were loaded by 0.4.1, or before the upgrade was finished, are compacted afterwards.

Promise: docs/guides/lake.md: the load stops if loaded objects have left the folder. docs/development/formats.md: format 10 opens whole.
Cause: format 10 knows an object's folder only by a hash of its load's addresses.
Right: each such load is refused, until one with a flag has finished at the new format.
Needs: scripts/released-binary.
"""
import os

from _connect_kit import SMALL, Bucket, lines, said
from _upgrade import V0_4_1, OldCluster
from harness import promised, run

PLACES = {"plain": "", "ending": "*.json", "keyed": "part-*.json"}


def main():
    with OldCluster(V0_4_1, *SMALL) as c:
        bucket = Bucket(c)

        def load(table, name, id, status, count, *flags):
            bucket.put(f"{table}/part-{name}.json", lines([{"__time": "2026-01-01", "id": id}]))
            done = c.cli("load", table, f"s3://baton/{table}/{PLACES[table]}", *flags, check=False)
            found = done.returncode, c.rows(f"SELECT COUNT(*) FROM {table}"), "has lost" in done.stderr
            promised(found == (status, [[count]], status == 1), f"{name} of {table} gives {found}: {said(done)}")

        def rename(table, name, id, count):
            old, new = (f"{bucket.dir}/{table}/part-{it}.json" for it in (name, "renamed"))
            os.rename(old, new)
            load(table, "renamed", id, 1, count)
            os.rename(new, old)

        for table in PLACES:
            c.create(table, {"id": "long"}, **({"key": ["id"]} if table == "keyed" else {}))
            load(table, "before", 1, 0, 1)
        c.upgrade(finish=False)
        for table in PLACES:
            rename(table, "before", 1, 1)
            load(table, "during", 2, 0, 2)
        c.cli("upgrade", "finish")
        for table in PLACES:
            rename(table, "before", 1, 2)
            rename(table, "during", 2, 2)
            os.remove(f"{bucket.dir}/{table}/part-before.json")
            load(table, "after", 3, 0, 3, "--allow-repeats")
            load(table, "later", 4, 0, 4)


run(main)
