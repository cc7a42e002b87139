#!/usr/bin/env python3
"""An update that sets a retention and changes a summary hides rows that its dry run did not count, in a day that once had a leaf.

Promise: C4, a dry run "gives the number of visible rows that it would remove"; docs/guides/retention.md, "`baton table update` says
how many, and asks you to confirm".
Cause: `Table::retained_from` in catalog/src/expiry.rs foresees a reopening only if the update takes `keep.raw` out. A day that lost its
leaf after that stays closed, and any new list of summaries reopens it (`closing_at`), so that it no longer expires whole.
Right: the dry run counts the rows that the update then hides, as in the control, which changes no summary.
"""
from _life import *


def attempt(c, name, **changes):
    """The rows that the dry run counts, and the rows that the update hides."""
    day = TODAY - 10 * DAY
    rows = [{"__time": day + hour * HOUR, "v": 1} for hour in [1, 2, 3, 20]]
    table = c.create(name, {"v": "long"}, keep={"raw": "2d"}, tuning="off")
    c.load(name, rows)
    rolled_up(c, name)
    update(c, table, keep=None)
    need(delete(c, name, interval=between(day, day + DAY))[0] == 200, "no deletion")
    need(until(lambda: not origins(c, name)) and settled(c, name), "the day kept a leaf")
    c.load(name, rows)
    table.update(changes, retention=f"{(now_ms() - day) // HOUR - 12}h")
    code, reply = c.call(f"/v1/tables/{name}?dry_run=true", table, method="PUT")
    need(code == 200, f"the dry run got {code} {reply}")
    update(c, table)
    return reply["rows"], 4 - c.rows(f"SELECT COUNT(*) FROM {name}")[0][0]


def main():
    with Cluster(*QUICK) as c:
        counted, hidden = attempt(c, "control")
        need(counted == hidden, f"the control counted {counted} rows and hid {hidden}")
        counted, hidden = attempt(c, "t", summaries=[{"by": ["v"], "aggregates": ["COUNT(*)"]}])
        promised(counted == hidden, f"the dry run counted {counted} rows, and the update hid {hidden}")


run(main)
