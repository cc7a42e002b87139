#!/usr/bin/env python3
"""A Parquet file with a column of booleans that pandas keeps as `category` makes `baton load` panic, and call the file damaged.

Categories of decimals are refused too.
Promise: docs/guides/loading.md: "Parquet may have any type but `INTERVAL`, `VARIANT` and `BSON`."
Cause: `retype` in crates/import/src/input/parquet_types.rs keeps Arrow's hint of a dictionary for any type of values, but the reader
cannot make one of booleans or of decimals.
Right: the values are loaded, as they are without the hint.
"""
import decimal

import pandas
from _connect_kit import said
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        for kind, values in [("boolean", [True, False]), ("double", [decimal.Decimal("1.50"), decimal.Decimal("2.25")])]:
            frame = pandas.DataFrame({"__time": pandas.to_datetime(["2026-01-01", "2026-01-02"]), "v": values})
            for check, table, rows in [(need, f"plain_{kind}", frame), (promised, f"categories_{kind}", frame.astype({"v": "category"}))]:
                rows.to_parquet(path := f"{c.dir}/{table}.parquet")
                c.create(table, {"v": kind})
                done = c.cli("load", table, path, check=False)
                check(c.rows(f"SELECT v FROM {table} ORDER BY __time") == [[it] for it in values], f"{table}: {said(done)}")


run(main)
