"""Present DuckDB writes its nulls to `country=__HIVE_DEFAULT_PARTITION__`, and the text NULL to `country=NULL`. A load makes that text null.

Promise: docs/guides/loading.md: a folder like `country=DE/` gives its records that field. 0.4.0 keeps the text.
Cause: `with_null_folders` in crates/import/src/input/folders.rs takes every version of DuckDB to mean null.
Right: the text stays, or the load is refused.
"""
import os

import duckdb
from _connect_kit import SMALL, said
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        for table, text, check in ("control", "NIL", need), ("t", "NULL", promised):
            rows = f"SELECT TIMESTAMP '2026-01-01' AS __time, UNNEST([1, 2, 3]) AS n, UNNEST(['DE', NULL, '{text}']) AS country"
            duckdb.sql(f"COPY ({rows}) TO '{c.dir}/{table}' (FORMAT parquet, PARTITION_BY country)")
            need(len(os.listdir(f"{c.dir}/{table}")) == 3, "this DuckDB does not tell null from the text")
            done = c.cli("load", table, f"{c.dir}/{table}", check=False)
            got = None if done.returncode else c.rows(f"SELECT country FROM {table} ORDER BY n")
            check(got == [["DE"], [None], [text]] or (done.returncode and "--null" in done.stderr), f"the countries are {got}: {said(done)}")


run(main)
