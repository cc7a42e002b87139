#!/usr/bin/env python3
"""A summary by `agent ~* 'bot|crawl|..'` does not answer `WHERE agent !~* 'bot|crawl|..'`, so rolled-up days give `rows_gone`.

Promise: docs/guides/roll-up.md, "Queries that the summaries can answer give the same answers as before". 0.3.0 answered these for a pattern with more than four choices.
Cause: `Rewriter::search` in crates/sql/src/rewrite/patterns.rs makes `LIKE`s of a plain pattern. The key was one call, which any condition on it
found. Now it is a choice over those `LIKE`s, which the negation's filter does not match, and neither does `regexp_like` with the same pattern.
Right: the answers of the raw rows, as for a pattern that is not plain.
"""
from _life import *

CONTROL, PLAIN = "bots?|crawl|spider|slurp|curl", "bot|crawl|spider|slurp|curl"
CONDITIONS = {"agent ~* '{}'": 1, "agent !~* '{}'": 20, "NOT agent ~* '{}'": 20, "(agent ~* '{}') = false": 20, "regexp_like(agent, '(?i){}')": 1}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *QUICK) as c:
        for name, pattern, judge in ("control", CONTROL, need), ("t", PLAIN, promised):
            c.create(name, {"agent": "string", "n": "long"}, keep={"raw": "30d"}, summaries=[{"by": [f"agent ~* '{pattern}'"], "aggregates": ["SUM(n)"]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "agent": agent, "n": n} for agent, n in [("SomeBot", 1), ("Browser", 20), (None, 300)]])
            need(until(lambda: c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
            for condition, right in CONDITIONS.items():
                reply = c.sql(f"SELECT SUM(n) FROM {name} WHERE {condition.format(pattern)}")[1]
                judge(reply.get("rows") == [[right]], f"{condition.format(pattern)} gave {reply.get('rows', reply.get('code'))}, not {right}")


run(main)
