"""If a folder's owner compacts or rewrites loaded objects under new names, as Spark does, the next hourly load silently counts their rows twice.

Only the rows tell that from old objects that expired while new ones came, which must go on loading.
Promise: LD15 (docs/guides/lake.md): "you can load a growing folder every hour. If such an object has changed, the load is refused."
Cause: `leave_out_loaded` in crates/cli/src/load/objects.rs asks only about the objects that are there, and never misses a loaded one.
Right: the load is refused, or leaves the compacted rows out.
"""
import os

from _connect_kit import SMALL, Bucket, lines, parquet, said
from harness import Cluster, need, promised, run


def events(ids):
    return [{"__time": "2026-01-01", "id": it, "city": f"city {it % 3}" if it % 4 else None} for it in ids]


def as_parquet(ids):
    return parquet(**{name: [it[name] for it in events(ids)] for name in ["city", "id", "__time"]})


def reorganise(c, bucket, prefix, *flags):
    """Each case starts with the objects a, b and c, of which the first two are one load."""
    first = {"a.json": range(100), "b.json": range(100, 200), "c.json": range(200, 300)}
    cases = [
        ("renamed", ["b.json"], {"new/b.json": lines(events(range(100, 200)))}, None),
        ("shuffled", first, {f"{part}.parquet": as_parquet(range(299 - part, -1, -2)) for part in [0, 1]}, None),
        ("mixed", ["c.json"], {"d.parquet": as_parquet(range(200, 400))}, None),
        ("emptied", first, {"d.json": lines(events(range(300, 400)))}, 400),
        ("equal", [], {"d.json": lines(events(range(100)))}, 400),
    ]
    for name, removed, added, wanted in cases:
        table = f"{prefix}_{name}"
        c.create(table, {"id": "long", "city": "string"})
        load = ["load", table, f"s3://baton/{table}/*", *flags]
        for key, ids in first.items():
            bucket.put(f"{table}/{key}", lines(events(ids)))
            if key != "a.json":
                c.cli("load", table, f"s3://baton/{table}/", *flags)
        for key in removed:
            os.remove(f"{bucket.dir}/{table}/{key}")
        for key, content in added.items():
            bucket.put(f"{table}/{key}", content)
        done = c.cli(*load, check=False)
        [[count]] = c.rows(f"SELECT COUNT(*) FROM {table}")
        promised((done.returncode, count) == ((0, wanted) if wanted else (1, 300)), f"{table} has {count} rows: {said(done)}")
        if not wanted:
            promised("--replace" in done.stderr and "--allow-repeats" in done.stderr, f"no way out is named: {said(done)}")
            c.cli(*load, *(["--allow-repeats"] if name == "renamed" else ["--replace", "all"]))
            c.cli(*load)
            count = c.rows(f"SELECT COUNT(*) FROM {table}")
            promised(count == [[300 if name == "shuffled" else 400]], f"by the refusal's advice, {table} has {count} rows")


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        rows = [{"__time": "2026-01-01", "amount": amount} for amount in [1, 10]]
        for number, row in enumerate(rows):
            bucket.put(f"sales/part-{number}.json", lines([row]))
            c.cli("load", "t", "s3://baton/sales/")
        need(c.rows("SELECT SUM(amount) FROM t") == [[11]], "a growing folder does not load once")
        bucket.put("sales/part-all.json", lines(rows))
        for number in range(len(rows)):
            os.remove(f"{bucket.dir}/sales/part-{number}.json")
        done = c.cli("load", "t", "s3://baton/sales/", check=False)
        total = c.rows("SELECT SUM(amount) FROM t")
        promised(total == [[11]], f"the folder's amounts sum to 11, and the table's to {total}: {said(done)}")
        reorganise(c, bucket, "servers")
        reorganise(c, bucket, "client", "--on-client")


run(main)
