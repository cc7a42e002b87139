#!/usr/bin/env python3
"""A summary whose `where` compares a `CASE j WHEN ..` of JSON never answers that very condition, so rolled-up days give `rows_gone`.

Promise: docs/guides/roll-up.md, a summary goes on answering what it keeps.
Cause: the summary is compiled with the comparison moved into the results of the `CASE`, and the query without.
Right: the answer of the raw rows, as for `CASE WHEN j = ..`.
"""
from _life import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *QUICK) as c:
        for name, case, judge in ("searched", "CASE WHEN j = '1'", need), ("simple", "CASE j WHEN '1'", promised):
            where = f"{case} THEN 1 ELSE 0 END = 1"
            c.create(name, {"j": "json", "n": "long"}, keep={"raw": "30d"}, summaries=[{"aggregates": ["SUM(n)"], "where": where}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "j": j, "n": n} for j, n in [(1, 3), (2, 20)]])
            need(until(lambda: c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
            reply = c.sql(f"SELECT SUM(n) FROM {name} WHERE {where}")[1]
            judge(reply.get("rows") == [[3]], f"{where} gave {reply.get('rows', reply.get('code'))}, not 3")


run(main)
