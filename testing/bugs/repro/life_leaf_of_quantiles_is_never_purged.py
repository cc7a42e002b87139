#!/usr/bin/env python3
"""A deletion never reaches the files of a rolled-up day whose summary has quantiles of whole numbers: its leaf "outgrows a job's memory".

Promise: docs/guides/erasure.md, and roll-up.md: "a job then rewrites the leaves without them".
Cause: in crates/scan/src/sketch/quantiles/mod.rs, a sketch that is built from rows takes 2 bytes for each bucket. One that is read takes 16,
unless it has dropped bits (`merge` into an empty sketch). So a leaf that fitted the job that built it does not fit the job that rewrites it.
Right: the deletion's mask goes, as it does for the control, which has fewer distinct values.
"""
import random
from _life import *

ROWS, HOSTS, START = 1_200_000, 100, TODAY - 20 * DAY


def main():
    draw = random.Random(2)
    flags = ["--servers", "1", "--ingesters", "1", "--seal-lag", "1s", "--expiry-undo", "2s", "--threads", "2", "--memory", "1GiB", "--job-memory", "16MiB"]
    with Cluster(*flags) as c:
        for table, distinct, judge in ("few", 20, need), ("many", 255, promised):
            summaries = [{"by": ["host"], "aggregates": ["APPROX_QUANTILE(latency)"]}]
            c.create(table, {"host": "string", "latency": "long"}, chunk="1d", tuning="off", keep={"raw": "2d"}, summaries=summaries)
            lines = "".join(f"{START + n * DAY // ROWS},h{n % HOSTS},{200 + draw.randrange(distinct)}\n" for n in range(ROWS))
            c.cli("load", table, c.file("rows.csv", "__time,host,latency\n" + lines))
            need(until(lambda: origins(c, table) == {"rollup"} or status(c, table)["problem"], 90, 0.5), f"{table} was neither rolled up nor given up")
            need(delete(c, table, where="host = 'h7'")[0] == 200, "the deletion was refused")
            is_stuck = lambda: "(purge leaf) failed" in (problem := str(status(c, table)["problem"])) and "outgrows" in problem
            need(until(lambda: not status(c, table)["masks"] or is_stuck(), 90, 0.5), f"the deletion in {table} neither ended nor failed")
            judge(until(lambda: not status(c, table)["masks"], 15), f"the deletion in {table} does not end: {status(c, table)['problem']}")
            promised(c.rows(f"SELECT COUNT(*) FROM {table}") == [[ROWS - len(range(7, ROWS, HOSTS))]], f"{table} has other rows than it should")


run(main)
