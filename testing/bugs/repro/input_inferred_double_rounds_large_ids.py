#!/usr/bin/env python3
"""If one file has a column as int64 and another as double, a load into a new table rounds its large ids, and says nothing.

Promise: README, never silently wrong. pandas writes a column of integers as doubles in each file in which it has a null.
Cause: crates/import/src/infer/profile.rs, `Field::scalar_type`: only text was searched for integers that a double would round, and only beside text's fractions.
Right: each id is stored as it is. Small integers beside doubles stay doubles. It needs pyarrow.
"""
from harness import *

LARGE = 2**60 + 1


def main():
    import pyarrow, pyarrow.parquet

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:

        def parquet(name, ids):
            pyarrow.parquet.write_table(pyarrow.table({"__time": [now_ms()] * len(ids), "id": ids}), f"{c.dir}/{name}.parquet")
            return f"{c.dir}/{name}.parquet"

        def csv(name, id):
            with open(f"{c.dir}/{name}.csv", "w") as file:
                file.write(f"__time,id\n{now_ms()},{id}\n")
            return file.name

        large, whole, fraction = parquet("large", [LARGE]), parquet("whole", [7.0, None]), parquet("fraction", [7.5])
        cases = {
            "whole": ("id", large, whole),
            "fraction": ("id", fraction, large),
            "far_down": ("id", parquet("far", [1] * 2000 + [LARGE]), whole),
            "in_struct": ("id_n", parquet("members", [{"n": 1}] * 2000 + [{"n": LARGE}]), parquet("member", [{"n": 7.0}])),
            "in_list": ("id[1]", parquet("lists", [[1]] * 2000 + [[LARGE]]), parquet("list", [[7.0]])),
            "large_text": ("id", csv("large", LARGE), whole),
            "fraction_text": ("id", large, csv("fraction", 7.5)),
        }
        for table, (column, *files) in cases.items():
            c.cli("load", table, *files)
            ids = [str(id) for id, in c.rows(f"SELECT DISTINCT {column} FROM {table}")]
            promised(str(LARGE) in ids, f"{table}: {LARGE} is not among the stored {ids}")
        c.cli("load", "small", parquet("small", [1]), fraction)
        promised(c.rows("SELECT SUM(id) FROM small") == [[8.5]], "small integers beside fractions are not doubles")


run(main)
