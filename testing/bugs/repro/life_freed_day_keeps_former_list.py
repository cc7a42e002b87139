#!/usr/bin/env python3
"""A rolled-up day that is deleted and loaded again goes by its former `keep.sample` and summaries, and not by the table file.

So whole rows outlive keep.raw although keep.sample is 0, a dropped summary by a person's id is built again from new rows, and the
sample that the file asks for is not kept before the raw rows are deleted.
Promise: R4, "A closed day without [a leaf] follows the file"; R9, "With keep.sample 0, no whole row outlives keep.raw".
Cause: catalog/src/closing.rs, `relist_freed_days`, relists a day that has lost its last leaf only if its list *lacks* a *declared*
summary (`days_lacking_a_summary`). Samples are not declared, and a list that has too much lacks nothing.
Right: a day without a leaf has the table's present list, as the control day has, which never had rows.
"""
from _life import *

FREED, FRESH = TODAY - 20 * DAY, TODAY - 10 * DAY
BY_K, BY_USER = {"by": ["k"], "aggregates": ["SUM(v)"]}, {"by": ["u"], "aggregates": ["SUM(v)"]}
rows = lambda day: [{"__time": day + i * 20_000, "k": "ab"[i % 2], "u": i % 50, "secret": f"s{i}", "v": 1} for i in range(4000)]
keep = lambda sample: {"raw": "2d", "sample": sample}
SAMPLE, OF_USERS = "SELECT secret FROM {} WHERE {} AND __draw >= 6", "SELECT u, SUM(v) FROM {} WHERE {} GROUP BY 1"
# The table's settings before and after, a query, and whether rows that are loaded afterwards should answer it.
CASES = {"no_sample": ({"keep": keep(64)}, {"keep": keep(0)}, SAMPLE, False),
         "first_sample": ({"keep": keep(0)}, {"keep": keep(64)}, SAMPLE, True),
         "dropped_summary": ({"summaries": [BY_K, BY_USER]}, {"summaries": [BY_K]}, OF_USERS, False)}


def main():
    with Cluster(*QUICK, "--sample-rows", "100") as c:
        for name, (before, after, query, is_kept) in CASES.items():
            table = c.create(name, {"k": "string", "u": "long", "secret": "string", "v": "long"}, **{"tuning": "off", "summaries": [BY_K], "keep": keep(0), **before})
            c.load(name, rows(FREED))
            rolled_up(c, name)
            update(c, table, **after)
            need(delete(c, name, interval=between(FREED, FREED + DAY))[0] == 200, "no deletion")
            need(until(lambda: not origins(c, name)) and settled(c, name), "the day kept a leaf")
            c.load(name, rows(FREED) + rows(FRESH))
            rolled_up(c, name)
            ask = lambda day: c.sql(query.format(name, f"__time >= '{iso(day)}' AND __time < '{iso(day + DAY)}'"))
            need((ask(FRESH)[0] == 200) == is_kept, f"{name}: the control day got {ask(FRESH)}")
            code, reply = ask(FREED)
            promised((code == 200) == is_kept, f"{name}: after {after}, a day that had no segment left and was loaded again answers {code} {reply.get('rows', [])[:3] or reply.get('code')}")


run(main)
