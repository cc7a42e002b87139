#!/usr/bin/env python3
"""One stored time such as 0001-01-01 or 2999-12-31 lets a load put microseconds beside the milliseconds of a long column.

And if the column has only such times, or only times of day on 1970-01-01, a second load of the very same file is refused.

Promise: README, never silently wrong; docs/guides/loading.md, a load "is also refused if the column's stored values look like times in another unit".
Cause: `Unit::of_count` in import/src/doubts.rs takes the milliseconds of those days for microseconds of 1968 or 1971, and one value that
seems to be in the load's unit is enough for `contradicted_by` to let it pass. It came with the fix of input_loads_mix_units_of_unlikely_times.py.
Right: the load in another unit fails, and that in the same unit does not, as before that fix. It needs pyarrow.
"""
from datetime import datetime
from harness import *

USUAL = [datetime(2024, 3, day) for day in range(1, 29)]


def main():
    import pyarrow, pyarrow.parquet

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        def loads(name, times, unit):
            column = pyarrow.array(times, pyarrow.timestamp(unit))
            pyarrow.parquet.write_table(pyarrow.table({"__time": [now_ms()] * len(times), "t": column}), path := f"{c.dir}/{unit}.parquet")
            return c.cli("load", name, path, check=False).returncode == 0

        def second_load(name, first, second, unit):
            c.create(name, {"t": "long"})
            need(loads(name, first, "ms"), f"the first load of {name} failed")
            return loads(name, second, unit)

        need(not second_load("other", USUAL, USUAL, "us") and second_load("same", USUAL, USUAL, "ms"), "a control is wrong")
        for odd in datetime(1, 1, 1), datetime(1753, 1, 1), datetime(2999, 12, 31), datetime(9999, 1, 1), datetime(1970, 1, 1, 9, 30):
            if odd.year != 1970:
                passed = second_load(f"mixed{odd.year}", [*USUAL, odd], USUAL, "us")
                promised(not passed, f"beside one {odd}, microseconds were loaded after milliseconds: the largest is {c.rows(f'SELECT MAX(t) FROM mixed{odd.year}')}")
            promised(second_load(f"only{odd.year}", [odd], [odd], "ms"), f"a second load of {odd} in the same unit was refused")


run(main)
