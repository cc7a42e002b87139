#!/usr/bin/env python3
"""If `baton up` had three coordinators and two brokers, and is started again with one of each, it never answers a query.

Promise: UP1: what worked with 0.4.1 keeps working. There the smaller cluster answers within seconds.
Cause: the catalog keeps the quorum and the broker that no longer run, so no version is held (catalog/src/quorum.rs). `up` knows that it
has not started them, but does not forget them, and waits for ever.
Right: the cluster answers, and saves events.
"""
import time

from _keys_kit import SMALL, has_saved
from harness import Cluster, need, now_ms, promised, run, until


def main():
    with Cluster(*SMALL, "--coordinators", "3", "--brokers", "2") as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        c.append("t", [{"__time": now_ms(), "n": 1}])
        need(has_saved(c, "t", 1), "an event was not saved")
        time.sleep(5)  # The leader names a quorum.
        c.own[0].terminate()
        c.own[0].wait()
        c.spawn([*c.argv[:-4], "--coordinators", "1", "--brokers", "1"])
        if promised(until(lambda: c.sql("SELECT COUNT(*) FROM t")[0] == 200, 60), f"queries get {c.sql('SELECT COUNT(*) FROM t')}"):
            c.append("t", [{"__time": now_ms(), "n": 2}])
            promised(has_saved(c, "t", 2), "events are not saved")


run(main)
