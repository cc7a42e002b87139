#!/usr/bin/env python3
"""DS_HISTOGRAM with split points that do not ascend counts rows in two bins, where Druid fails.

Promise: docs/reference/sql.md: it becomes exact counts.
Cause: each bin is counted by its own two ends, and nothing compares them.
Right: a refusal.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        shop(c)
        query = "SELECT DS_HISTOGRAM(DS_QUANTILES_SKETCH(cost), {}) FROM orders".format
        for splits in ("15, 35", "3 * 5, CAST(35 AS DOUBLE)"):
            need(json.loads(c.rows(query(splits))[0][0]) == [1, 2, 2], f"the split points {splits} do not work")
        for splits, *parameters in [("35, 15",), ("15, 35, -5",), ("7 * 5, CAST(15 AS DOUBLE)",), ("15, NULL",), ("?, ?", 35, 15)]:
            status, reply = c.sql(query(splits), parameters=parameters)
            promised(status == 400, f"five rows by the split points {splits} gave {status} {reply.get('rows')}")


run(main)
