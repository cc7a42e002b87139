#!/usr/bin/env python3
"""A summary that was built before the upgrade was finished still gives 2016 as the median of the years 2018 to 2023, and raw rows give 2020.

Promise: A8 and Q8 of PROMISES.md.
Cause: its sketches have 7 significant bits of each value (crates/scan/src/sketch/quantiles/mod.rs), and nothing builds it again.
Right: where the raw rows are still there, the answer that they give, from the finish on. Soon it comes from summaries again. That also holds
for a summary that was declared after the rows came, or that the new release built before the finish.
"""
from _upgrade import *

MEDIAN, ROWS = {"by": [], "aggregates": ["APPROX_QUANTILE(year)"]}, 6000


def main():
    with OldCluster(V0_2, *QUICK, "--summary-rows", "1") as c:
        def fill(name, summaries):
            table = c.create(name, {"year": "long"}, chunk="1d", tuning="off", summaries=summaries)
            c.cli("load", name, c.file("t.csv", "__time,year\n" + "".join(f"{TODAY - 3 * DAY + n},{2018 + n % 6}\n" for n in range(ROWS))))
            need(until(lambda: "summary" in origins(c, name)) and settled(c, name), "the summary was not built")
            return table

        def expect(when):
            for query in queries:
                summarised, raw = c.rows(query), c.rows(query, summaries=False)
                promised(summarised == raw == [[2020]], f"{when}, {query} is {summarised} with summaries, and {raw} without")

        fill("t", [MEDIAN])
        update(c, fill("attached", [{"aggregates": ["SUM(year)"]}]), summaries=[{"aggregates": ["SUM(year)"]}, MEDIAN])
        need(until(lambda: "attachment" in origins(c, "attached")), "the summary was not attached")
        c.leave_unfinished()
        fill("meanwhile", [MEDIAN])
        c.upgrade()
        queries = [f"SELECT APPROX_QUANTILE(year, 0.5) FROM {table}" for table in ("t", "attached", "meanwhile")]
        until(lambda: c.rows(queries[0], summaries=False) == [[2020]], 5)
        expect("after the finish")
        reads_summaries = lambda query: c.sql(query, cache=False)[1]["stats"]["rows_read"] < ROWS
        promised(until(lambda: all(map(reads_summaries, queries)), 60), "the summaries were not built again")
        expect("in the end")


run(main)
