#!/usr/bin/env python3
"""The note about a summary that tuning gave up keeps an erased value in the catalog, and `sys.tuning` shows it.

Promise: D6; docs/guides/erasure.md, whose list "has every place where the value can be". It has only the definitions of chosen summaries,
which a deletion drops.
Cause: `drop_choices_that_list` in catalog/src/erasure.rs leaves `notes.rejected` alone, whose texts have the literals.
Right: the value leaves `sys.tuning` with the deletion, as in the control, whose summary has not been given up.
"""
from _life import *

TUNED = ["--tuning-patience", "0s", "--tuning-interval", "1s", "--tuning-rows", "1", "--summary-rows", "10", "--query-log-retention", "5s", "--rollback-window", "1s"]
# With a larger budget, tuning makes another choice with the value once it has given the summary up.
TUNED += ["--tuning-bytes-percent", "50"]


def attempt(c, table, is_given_up):
    """Gives the origins of the rows of sys.tuning that have the erased value."""
    value, day = f"ann.{table}@example.com", TODAY - 5 * DAY
    holders = lambda: [row[3] for row in c.rows(f"SELECT * FROM sys.tuning WHERE table_name = '{table}'") if value in str(row)]
    ask = lambda: c.rows(f"SELECT k, SUM(n) FROM {table} WHERE email = '{value}' GROUP BY 1", cache=False)
    rows = [{"__time": day + n, "email": "bob" if n % 3 else value, "k": "x", "n": n} for n in range(600)]
    c.create(table, {"email": "string", "k": "string", "n": "long"})
    c.load(table, rows)
    need(until(lambda: ask() and holders() == ["chosen"], 40), "tuning chose no summary with the value")
    if is_given_up:
        # Each of these rows is a cell of its own, so the summary no longer shrinks them.
        c.load(table, [{**row, "email": value, "k": f"k{row['n']}"} for row in rows], "--replace", between(day, day + DAY))
        need(until(lambda: ask() and holders() == ["dropped"], 40), f"tuning did not give the summary up: {holders()}")
    time.sleep(9)  # The query log forgets the value, so that tuning does not choose it again.
    need(holders(), "the value went before the deletion")
    need(delete(c, table, where=f"email = '{value}'")[0] == 200 and settled(c, table), "the erasure did not end")
    until(lambda: not holders(), 10)
    return holders()


def main():
    with Cluster(*QUICK, *TUNED) as c:
        need(not (left := attempt(c, "control", False)), f"the control has the value in {left}")
        left = attempt(c, "t", True)
        promised(not left, f"the erasure is done, and sys.tuning still has the value, as {left}")


run(main)
