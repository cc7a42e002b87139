"""A folder `country=NULL` fails a load even if the table has no such column, or the records have the field themselves. 0.4.0 loads both rightly.

Promise: docs/guides/loading.md: a folder stands for all its files. The changelog announces no such refusal.
Cause: `with_null_folders` in crates/import/src/input/folders.rs refuses before it is known whether the folder's value is used.
Right: the rows are loaded, since nothing is in doubt.
"""
import os

from _connect_kit import SMALL, parquet, said
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        for table, value, check in ("control", "DE", need), ("t", "NULL", promised):
            os.makedirs(f"{c.dir}/{table}/country={value}")
            c.file(f"{table}/country={value}/a.parquet", parquet(__time=["2026-01-01"], n=[1]))
            c.create(table, {"n": "long"})
            done = c.cli("load", table, f"{c.dir}/{table}", check=False)
            check(c.rows(f"SELECT n FROM {table}") == [[1]], f"a table without the column country got nothing: {said(done)}")


run(main)
