#!/usr/bin/env python3
"""With an --expiry-undo of less than a day, rows that have expired show again when their table gets its first keep.raw.

Promise: docs/guides/retention.md names two things that bring hidden rows back, a longer retention and clocks that are put right.
Cause: a leaf cannot lose a part of a day, so the border of expiry goes back to midnight once its day is due to be rolled up
(catalog/src/expiry.rs, `expiry_rules`). Rows that were hidden and not yet deleted then show.
Right: they stay hidden, or the change is refused.
"""
from _life import *


def main():
    with Cluster(*HASTY, "--expiry-undo", "10s") as c:
        table = c.create("t", {"n": "long"}, chunk="1m")
        border = TODAY - 3 * DAY + 12 * HOUR
        c.load("t", [{"__time": border - HOUR}, {"__time": border + HOUR}])
        update(c, table, retention=f"{(now_ms() - border) // 1000}s")
        count = lambda: c.rows("SELECT COUNT(*) FROM t", cache=False)[0][0]
        need(until(lambda: count() == 1), "the older row did not expire")
        if c.call("/v1/tables/t?confirm=true", {**table, "keep": {"raw": "1d"}}, method="PUT")[0] == 200:
            promised(not until(lambda: count() > 1, 30), "the expired row counts again")


run(main)
