"""If a folder has a link such as `current -> day=2`, the rows of that partition are silently loaded with a null `day`.

Promise: LD2 (docs/guides/loading.md): a folder like `country=DE/` gives its records that field, and a file is read once.
Cause: `find_all` in crates/cli/src/load/input.rs keeps the first path that leads to a file, and the fields come from that path.
So the link wins if its name sorts first, as `current` does before `day=`, and `latest` before `year=`.
Right: the rows have their partition's field, or the load is refused.
"""
import os

from _connect_kit import lines
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run


def loaded(c, table):
    c.create(table, {"day": "long", "amount": "long"})
    done = c.cli("load", table, f"{c.dir}/sales", check=False)
    return None if done.returncode else c.rows(f'SELECT "day", amount FROM {table} ORDER BY amount')


def main():
    with Cluster(*ONE_OF_EACH) as c:
        wanted = [[1, 10], [2, 20]]
        for day, amount in wanted:
            os.makedirs(f"{c.dir}/sales/day={day}")
            c.file(f"sales/day={day}/part.json", lines([{"__time": "2026-01-01", "amount": amount}]))
        need(loaded(c, "plain") == wanted, "the folder does not load")
        os.symlink("day=2", f"{c.dir}/sales/current")
        got = loaded(c, "linked")
        promised(got in (None, wanted), f"with a link to the last partition, the days and amounts are {got}")


run(main)
