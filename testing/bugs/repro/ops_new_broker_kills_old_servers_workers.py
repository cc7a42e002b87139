#!/usr/bin/env python3
"""If the broker is upgraded before the servers of 0.4.0, each large join or window makes their worker processes die, and gets a 503.

Promise: UP1 and UP5 (docs/guides/upgrading.md): nodes restart in any order, the cluster goes on answering, and no query fails.
Cause: probably that a stage's `PlanOrigin` (crates/sql/src/run/partitioned) travels as plain postcard without a format. So the new fields
`starts_guarded` and `reads_summaries_of_0_4` are always written despite `Since0_4_1`, and 0.4.0 misreads the rest.
Right: the query is answered. This one also fits on the broker alone.
"""
from _access_kit import make_events
from _upgrade import V0_4, OldCluster
from harness import BINARY, need, promised, run, until

QUERY = "SELECT SUM(r) FROM (SELECT RANK() OVER (PARTITION BY advertiser ORDER BY __time) AS r FROM events)"


def main():
    with OldCluster(V0_4, "--threads", "2", "--memory", "2GiB") as c:
        make_events(c)
        rows = c.rows(QUERY)
        is_answered = lambda **fields: (it := c.sql(QUERY, cache=False, **fields))[0] == 200 and it[1]["rows"] == rows
        c.switch(BINARY, c.role("broker"))
        need(until(lambda: is_answered(partitioned=False), 30, 1), "the control, on the broker alone, failed")
        is_right, reply = until(is_answered, 15, 2), c.sql(QUERY)
        c.switch(BINARY, c.role("server"))
        need(until(is_answered, 30, 1), "the control, with new servers, failed")
        promised(is_right, f"with only the broker upgraded, a window over 600,000 rows goes on getting {reply}")


run(main)
