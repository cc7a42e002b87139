"""A folder's load leaves out whole partitions whose value ends like an unfinished file, such as `event=refund.partial/`. 0.4.0 loaded them.

The load succeeds, with a note that names one of them and calls it unfinished. With `--replace`, their earlier rows go too.
Promise: LD2 (docs/guides/loading.md): a folder stands for all its files but markers and unfinished ones, and `country=DE/` is a field.
Cause: `is_unfinished` in crates/storage/src/lake.rs goes by the ending of any name, and lacks the exception for `=` that `is_hidden` has.
Right: all partitions are loaded.
"""
from _connect_kit import SMALL, Bucket, lines
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)

        def counts(name, events):
            for event in events:
                bucket.put(f"{name}/event={event}/0.json", lines([{"__time": "2026-01-01", "amount": 1}]))
            places = {f"{name}_local": f"{bucket.dir}/{name}", f"{name}_bucket": f"s3://baton/{name}/"}
            for table, place in places.items():
                c.cli("load", table, place)
            return [c.rows(f"SELECT COUNT(*) FROM {table}")[0][0] for table in places]

        need(counts("control", ["refund.full", "refund.some", "upload.end"]) == [3, 3], "the folder does not load")
        got = counts("events", ["refund.full", "refund.partial", "upload.part"])
        promised(got == [3, 3], f"of 3 partitions, a local folder and a bucket gave {got}")


run(main)
