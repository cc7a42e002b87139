#!/usr/bin/env python3
"""A summary whose `where` compares a `CASE j WHEN ..` of JSON never answers that very condition, so rolled-up days give `rows_gone`.

Promise: docs/guides/roll-up.md, a summary goes on answering what it keeps.
Cause: the summary is compiled with its literals known, and so simplified. The query's cached plan is made without them.
Right: the answer of the raw rows, as for `CASE WHEN j = ..`. So too for other conditions that a literal lets the planner simplify.
"""
from _life import *

CONTROL = "CASE WHEN j = '1' THEN 1 ELSE 0 END = 1"
CONDITIONS = ["CASE j WHEN '1' THEN 1 ELSE 0 END = 1", "CAST(n AS VARCHAR) = '3'", "n BETWEEN 3 AND 3", "n = 3 AND (n = 3 OR j = '7')"]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *QUICK) as c:
        tables = {f"t{number}": where for number, where in enumerate([CONTROL, *CONDITIONS])}
        for name, where in tables.items():
            c.create(name, {"j": "json", "n": "long"}, keep={"raw": "30d"}, summaries=[{"aggregates": ["SUM(n)"], "where": where}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "j": j, "n": n} for j, n in [(1, 3), (2, 20)]])
        for name, where in tables.items():
            need(until(lambda: c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
            reply = c.sql(f"SELECT SUM(n) FROM {name} WHERE {where}")[1]
            (need if where == CONTROL else promised)(reply.get("rows") == [[3]], f"{where} gave {reply.get('rows', reply.get('code'))}, not 3")


run(main)
