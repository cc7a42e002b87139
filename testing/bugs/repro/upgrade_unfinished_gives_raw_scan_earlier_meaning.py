#!/usr/bin/env python3
"""Until an upgrade is finished, a query that reads 0.3.0's summary compares JSON as text in its other scans of that table too.

Promise: README, never silently wrong. docs/reference/arrays-and-json.md: `MAX` and equality of JSON go by the values of numbers.
Cause: `Translating::read` in crates/sql/src/earlier.rs. A scan of raw rows that has a function which the nodes lack is refused as unsupported.
That counts as unanswered, so it is tried with the summary's stored expressions, which compare the text.
Right: the answers that the same scan gives alone, and after the upgrade, or `rows_gone`.
"""
from _upgrade import *

ANSWERS = {"MAX(j)": 10, "COUNT(DISTINCT j)": 3}
TODAYS = f"FROM t WHERE __time >= MILLIS_TO_TIMESTAMP({TODAY})"


def main():
    with OldCluster(V0_3, *QUICK) as c:
        c.create("t", {"j": "json"}, keep={"raw": "30d"}, summaries=[{"aggregates": ["MAX(j)", "APPROX_COUNT_DISTINCT(j)"]}])
        c.load("t", [{"__time": TODAY - 99 * DAY, "j": 2}] + [{"__time": TODAY, "j": j} for j in (9, 10, 1, 1.0)])
        summaries = [{"by": ["k"], "aggregates": ["MAX(j)"]}, {"by": ["j"], "aggregates": ["COUNT(*)"]}]
        c.create("by_j", {"j": "json", "k": "string"}, keep={"raw": "30d"}, summaries=summaries)
        c.load("by_j", [{"__time": TODAY - 99 * DAY, "j": j, "k": k} for j, k in [(9, "a"), (10, "b")]])
        for table in ("t", "by_j"):
            need(until(lambda: c.sql(f"SELECT * FROM {table}")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
        both = lambda total: f"SELECT (SELECT MAX(j) FROM t WHERE __time < MILLIS_TO_TIMESTAMP({TODAY})), {total} {TODAYS}"
        c.upgrade(finish=False)
        for total, right in ANSWERS.items():
            need(c.rows(f"SELECT {total} {TODAYS}") == [[right]], f"{total} is wrong alone")
            reply = c.sql(both(total))[1]
            promised(reply.get("code") == "rows_gone" or reply.get("rows") == [[2, right]], f"{both(total)} gave {reply.get('rows', reply)}, not {[2, right]}")
        # A summary by `j` has the values themselves, so the scan of `by_j` needs no earlier meaning.
        reply = c.sql(f"SELECT (SELECT MAX(j) FROM by_j), MAX(j) FROM by_j WHERE __time < MILLIS_TO_TIMESTAMP({TODAY}) AND k = 'a'")[1]
        promised(reply.get("code") == "rows_gone" or reply.get("rows") == [[10, 9]], f"beside a summary by j: {reply.get('rows', reply)}")
        c.finish()
        for total, right in ANSWERS.items():
            need(until(lambda: c.sql(both(total))[1].get("rows") == [[2, right]]), f"{total} is wrong after the upgrade too")


run(main)
