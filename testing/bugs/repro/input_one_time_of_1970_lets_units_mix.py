#!/usr/bin/env python3
"""One stored date of birth in early 1970 lets a load put milliseconds beside the microseconds of a long column.

Promise: README, never silently wrong; docs/guides/loading.md, a load "is also refused if the column's stored values look like times in another unit".
Cause: `Unit::of_count` in import/src/doubts.rs takes the microseconds of 1970-02-01 for the milliseconds of 2054, and one value that seems
to be in the load's unit is enough for `contradicted_by` to let it pass.
Right: the second load fails, as in the control, which lacks that date. It needs pyarrow.
"""
from datetime import datetime
from harness import *

USUAL = [datetime(year, 6, 1) for year in range(1940, 2005)]


def main():
    import pyarrow, pyarrow.parquet

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        def loads(name, times, unit):
            column = pyarrow.array(times, pyarrow.timestamp(unit))
            pyarrow.parquet.write_table(pyarrow.table({"__time": [now_ms()] * len(times), "born": column}), path := f"{c.dir}/{unit}.parquet")
            return c.cli("load", name, path, check=False).returncode == 0

        for name, times in ("control", USUAL), ("t", [*USUAL, datetime(1970, 2, 1)]):
            c.create(name, {"born": "long"})
            need(loads(name, times, "us"), f"the first load of {name} failed")
            (need if name == "control" else promised)(not loads(name, USUAL, "ms"), f"milliseconds were loaded after microseconds into {name}")
            promised(loads(name, times, "us"), f"a second load in the same unit was refused in {name}")

        sixties = [datetime(year, 6, 1) for year in range(1963, 1970)]
        for number, (column, times) in enumerate([("long", sixties), *[({"type": "long", "as": sql}, USUAL) for sql in ("COALESCE(born, 0)", "born / 1000")]]):
            for first, other in ("us", "ms"), ("ms", "us"):
                c.create(name := f"{first}{number}", {"born": column})
                promised(loads(name, times, first) and loads(name, times[1:], first), f"loads in one unit were refused in {column}")
                promised(not loads(name, times, other), f"{other} were loaded after {first} into {column}, from {times[0]} on")


run(main)
