#!/usr/bin/env python3
"""A table's `problem`, such as a cold file that is lost for good, has no metric, so no alert tells of it.

Promise: docs/guides/alerts.yaml has alerts for what `baton status` calls a problem.
Right: `baton_table_problem` is 1 for that table, and 0 for others.
"""
import glob

from _durable import *


def main():
    with Cluster(*SMALL, "--garbage-grace", "4s", "--release-delay", "1s") as c:
        c.create("control", {"n": "long"})
        c.create("t", {"n": "long"}, keep={"local": "1d"})
        c.load("t", [{"__time": now_ms() - 9 * DAY, "n": 1}])
        need(until(lambda: not glob.glob(f"{c.dir}/c/server-*/data/segments/*")), "the file did not go cold")
        for file in glob.glob(f"{c.dir}/c/deep/segments/*"):
            os.remove(file)
        need(until(lambda: any(it["problem"] for it in c.call("/v1/status")[1]["tables"])), "the loss was not found")
        wanted = 'baton_table_problem{table="t"} 1', 'baton_table_problem{table="control"} 0'
        promised(until(lambda: all(it in str(c.call("/metrics")[1]) for it in wanted), 10), "no metric shows the problem")


run(main)
