#!/usr/bin/env python3
"""A rolled-up day that is deleted and loaded again lacks, for good, a sample by value that the table file has declared meanwhile.

Promise: R4, "A closed day without [a leaf] follows the file"; docs/guides/roll-up.md, if "the table file now asks for other summaries
or samples ... the day gets the table's present list".
Cause: `days_with_outdated_list` in catalog/src/forget.rs compares only the densest level of the samples, not `samples.distinct`,
`weights` or `orders`.
Right: the day can estimate distinct values, as the control day can, which never had rows.
"""
from _life import *

FREED, FRESH = TODAY - 20 * DAY, TODAY - 10 * DAY
rows = lambda day: [{"__time": day + i * 20_000, "k": "ab"[i % 2], "u": i} for i in range(4000)]


def main():
    with Cluster(*QUICK, "--sample-rows", "100") as c:
        table = c.create("t", {"k": "string", "u": "long"}, tuning="off", summaries=[{"by": ["k"], "aggregates": ["COUNT(*)"]}], keep={"raw": "2d", "sample": 64})
        c.load("t", rows(FREED))
        rolled_up(c)
        update(c, table, samples={"distinct": ["u"]})
        need(delete(c, interval=between(FREED, FREED + DAY))[0] == 200, "no deletion")
        need(until(lambda: not origins(c)) and settled(c), "the day kept a leaf")
        c.load("t", rows(FREED) + rows(FRESH))
        rolled_up(c)
        ask = lambda day: c.sql(f"SELECT APPROX_COUNT_DISTINCT(u) FROM t WHERE __time >= '{iso(day)}' AND __time < '{iso(day + DAY)}'", estimate=True)
        need(ask(FRESH)[0] == 200, f"the control day got {ask(FRESH)}")
        code, reply = ask(FREED)
        promised(code == 200, f"a day that had no segment left and was loaded again answers {code} {reply.get('code')}")


run(main)
