#!/usr/bin/env python3
"""Earlier releases' sketches of quantiles must stay readable, and the finer ones must come with the migration.

Promise: docs/reference/sql.md, "The error of a quantile".
Right: the earlier answers until the migration. Then exact ones from raw rows
and from new summaries, and none worse than before where an earlier sketch takes part.
"""
from _upgrade import *

YEARS = [2018, 2019, 2020, 2021, 2022, 2023]
QUANTILES = "APPROX_QUANTILE(year, 0), APPROX_QUANTILE(year, 0.5), APPROX_QUANTILE(year, 1)"


def main():
    with OldCluster(V0_2, *QUICK) as c:
        def load(table, days_ago):
            lines = "".join(f"{TODAY - days_ago * DAY + n},{YEARS[n % 6]}\n" for n in range(600))
            c.cli("load", table, c.file(f"{table}{days_ago}.csv", "__time,year\n" + lines))

        def roll_up(table):
            c.create(table, {"year": "long"}, chunk="1d", keep={"raw": "2d"}, summaries=[{"by": [], "aggregates": ["APPROX_QUANTILE(year)"]}])
            load(table, 10), rolled_up(c, table)

        def expect(when, expected, *tables):
            for query in [f"SELECT {QUANTILES} FROM {table}" for table in tables]:
                ask = lambda: c.sql(query)[1]
                until(lambda: "rows" in ask(), 20)
                promised(ask().get("rows") == [expected], f"{when}, {query} gave {ask()}")

        c.create("raw", {"year": "long"}, chunk="1d", tuning="off")
        load("raw", 1), roll_up("old")
        rounded, exact = [2016, 2016, 2016], [2018, 2020, 2023]
        c.leave_unfinished()
        roll_up("meanwhile")
        expect("before the finish", rounded, "raw", "old", "meanwhile")
        c.upgrade()
        roll_up("new")
        expect("after the finish", exact, "raw", "new")
        expect("after the finish", rounded, "old", "meanwhile")
        load("old", 1)
        [mixed] = c.rows(f"SELECT {QUANTILES} FROM old")
        promised(all(low <= it <= high for low, it, high in zip(rounded, mixed, exact)), f"old and new sketches together gave {mixed}")


run(main)
