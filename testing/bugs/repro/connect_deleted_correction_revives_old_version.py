"""Once an object was corrected with `--replace` and all the time of that load is deleted, the object cannot be loaded again. 0.4.0 loaded it.

It takes a correction that lacks some of the first version's time. The table is empty, yet the load says that the object "has changed".
Promise: LD15 (docs/guides/lake.md): after "a deletion of all the time of a load", the next one "loads its objects again".
Cause: `loaded_among` in crates/catalog/src/loaded_objects.rs skips the freed load, and so goes by the one that it replaced, which stays in force.
Right: the object is loaded again.
"""
from _connect_kit import SMALL, Bucket, lines, said
from harness import Cluster, need, promised, run


def reload(c, bucket, table, first_day):
    folder = f"s3://baton/{table}/"
    for day, amount, flags in [(first_day, 1, []), (2, 20, ["--replace", "2026-01-01/2026-01-03"])]:
        bucket.put(f"{table}/a.json", lines([{"__time": f"2026-01-0{day}T05:00:00Z", "amount": amount}]))
        c.cli("load", table, folder, *flags)
    need(c.call(f"/v1/tables/{table}/delete", {"interval": "2026-01-02/2026-01-03"})[0] == 200, "the deletion failed")
    done = c.cli("load", table, folder, check=False)
    return c.rows(f"SELECT amount FROM {table}"), said(done)


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        need(reload(c, bucket, "control", 2)[0] == [[20]], "an object whose versions have the same time is not loaded again")
        rows, told = reload(c, bucket, "redated", 1)
        promised(rows == [[20]], f"the table has {rows}: {told}")


run(main)
