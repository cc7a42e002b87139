#!/usr/bin/env python3
"""A summary that was built before the upgrade was finished still gives 2016 as the median of the years 2018 to 2023, and raw rows give 2020.

Promise: A8 and Q8 of PROMISES.md.
Cause: its sketches have 7 significant bits of each value (crates/scan/src/sketch/quantiles.rs), and nothing builds it again.
Right: where the raw rows are still there, the answer that they give. Needs $OLD_BATON.
"""
from _upgrade import *

QUERY = "SELECT APPROX_QUANTILE(year, 0.5) FROM t"


def main():
    with OldCluster(*QUICK, "--summary-rows", "1") as c:
        c.create("t", {"year": "long"}, chunk="1d", tuning="off", summaries=[{"by": [], "aggregates": ["APPROX_QUANTILE(year)"]}])
        c.cli("load", "t", c.file("t.csv", "__time,year\n" + "".join(f"{TODAY - 3 * DAY + n},{2018 + n % 6}\n" for n in range(6000))))
        need(settled(c), "the summary was not built")
        c.upgrade()
        need(settled(c), "the table did not settle")
        summarised, raw = c.rows(QUERY), c.rows(QUERY, summaries=False)
        promised(summarised == raw == [[2020]], f"the median is {summarised} with summaries, and {raw} without")


run(main)
