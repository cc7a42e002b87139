#!/usr/bin/env python3
"""One table's costly roll-up holds a small server's slow lane for up to an hour, so another table's erasure with a costly condition waits.

Promise: docs/concepts/memory.md, "One table's expressions must not hold up another table's jobs"; docs/guides/erasure.md, deleted rows are
purged from the files.
Cause: on a server of less than 4 GiB a roll-up needs all of the slow lane's memory, and keeps it until its job's timeout. On a larger
server, four of them take all of the lane's places.
Right: the erasure ends long before the roll-up does.
"""
from _secure import *
from _cluster import metric


def main():
    with Cluster("--memory", "1GiB", "--threads", "2", "--servers", "1", "--expiry-undo", "2s", token=ADMIN) as cluster:
        slow_steps = lambda: metric(cluster.role("server")[0], "baton_server_slow_job_steps_total")
        costly = "LENGTH(UPPER(REPEAT(s || CAST(n AS VARCHAR), 30000)))"
        start = (now_ms() // DAY - 40) * DAY
        condition = " OR ".join(f"LOWER(s) LIKE '%κ{n}'" for n in range(20))
        rows = lambda count, repeats=1: [{"__time": start + n, "s": "αβγδεζηθικ" * repeats + str(n), "n": n} for n in range(count)]
        mine = cluster.create("mine", {"s": "string", "n": "long"}, replicas=1, tuning="off")
        cluster.load("mine", rows(100_000))
        cluster.create("others", {"s": "string", "n": "long"}, replicas=1, tuning="off")
        cluster.load("others", rows(700, 2000))

        summary = {"by": [costly], "aggregates": ["COUNT(*)"]}
        cluster.cli("table", "update", cluster.file("mine.json", json.dumps({**mine, "summaries": [summary], "keep": {"raw": "7d"}})), "--yes")
        is_rolling_up = lambda: any(job["kind"] == "roll up" for job in cluster.call("/v1/status")[1]["jobs"])
        need(until(is_rolling_up, 120), "the roll-up did not start")
        before = slow_steps() or 0
        need(until(lambda: (slow_steps() or 0) > before, 60), "the roll-up did not come to the slow lane")
        promised(is_purged(cluster, "others", condition, 120), "an erasure has not ended after 120 s beside another table's roll-up")


run(main)
