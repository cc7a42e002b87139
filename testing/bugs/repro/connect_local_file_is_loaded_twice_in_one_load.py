"""One load silently reads a local file twice if its folder has a link such as `latest`, or if two of its arguments overlap.

In a bucket, an object that several arguments stand for is read once.
Promise: LD2 (docs/guides/loading.md): a folder stands for all its files.
Cause: `local_files` in crates/import/src/input/folders.rs follows links, and `find_all` in crates/cli/src/load/input.rs leaves out
repeats only among objects of buckets.
Right: each file is read once, or the load is refused.
"""
import os

from _connect_kit import lines
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run


def total(c, table, *places):
    c.create(table, {"amount": "long"})
    done = c.cli("load", table, *[f"{c.dir}/{it}" for it in places], check=False)
    return None if done.returncode else c.rows(f"SELECT SUM(amount) FROM {table}")[0][0]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        for day, amount in [("2026-01-01", 1), ("2026-01-02", 10)]:
            os.makedirs(f"{c.dir}/sales/{day}")
            c.file(f"sales/{day}/part.json", lines([{"__time": day, "amount": amount}]))
        need(total(c, "plain", "sales") == 11, "the folder does not load")
        got = total(c, "overlapping", "sales", "sales/2026-01-02")
        promised(got in (None, 11), f"a folder and its own subfolder, whose amounts sum to 11, gave {got}")
        os.symlink("2026-01-02", f"{c.dir}/sales/latest")
        got = total(c, "linked", "sales")
        promised(got in (None, 11), f"a folder with a link to its latest day, whose amounts sum to 11, gave {got}")


run(main)
