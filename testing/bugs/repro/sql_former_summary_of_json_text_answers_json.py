#!/usr/bin/env python3
"""A summary of `TO_JSON_STRING(j) = '1'` that has left the table file answers `j = '1'`, and misses the rows with 1.0. No upgrade is involved.

Promise: README, never silently wrong. docs/guides/roll-up.md: a summary answers exactly, or the query gets `rows_gone`.
Cause: crates/sql/src/earlier.rs. `texts_of` writes the stored test as `j = '1'`, which `dialect_of` takes for a text of 0.3.0.
`without_ambiguous` keeps that translation: a constant with few spellings compiles to a plain list, which `ambiguous_parts` does not know.
Right: the answer of the raw rows, or `rows_gone`.
"""
from _life import *

OWN, OTHER = "TO_JSON_STRING(j) = '1'", "j = '1'"
CASES = {  # The summary and its query.
    "filtered": ({"aggregates": ["SUM(n)"], "where": OWN}, "SELECT SUM(n) FROM {0} WHERE {1}"),
    "keyed": ({"by": [OWN], "aggregates": ["SUM(n)"]}, "SELECT {1}, SUM(n) FROM {0} GROUP BY 1 ORDER BY 1"),
    "partial": ({"aggregates": [f"SUM(n) FILTER (WHERE {OWN})"]}, "SELECT SUM(n) FILTER (WHERE {1}) FROM {0}"),
}


def main():
    with Cluster(*QUICK) as c:
        rows = [{"__time": TODAY - 99 * DAY, "j": j, "n": n} for j, n in [(1, 3), (1.0, 20)]]
        c.create("raw", {"j": "json", "n": "long"})
        c.load("raw", rows)
        for name, (summary, _) in CASES.items():
            c.create(name, {"j": "json", "n": "long"}, keep={"raw": "30d"}, summaries=[summary])
            c.load(name, rows)
        for name, (_, query) in CASES.items():
            need(until(lambda: c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
            right, ask = c.rows(query.format("raw", OTHER)), lambda: c.sql(query.format(name, OTHER))[1]
            is_right = lambda reply: reply.get("code") == "rows_gone" or reply.get("rows") == right
            need(is_right(ask()), "a control failed: the declared summary answers wrongly")
            update(c, c.call(f"/v1/tables/{name}")[1], summaries=[{"by": ["n"], "aggregates": ["COUNT(*)"]}])
            need(c.rows(query.format(name, OWN)) == c.rows(query.format("raw", OWN)), "the summary's own text lost its answer")
            reply = ask()
            promised(is_right(reply), f"{query.format(name, OTHER)} gave {reply.get('rows', reply)}, not {right}")


run(main)
