#!/usr/bin/env python3
"""A table that has moved from the built-in log to Kafka is stale for as long as that log is down, though it had been read to its end.

api.md says that `stale` is empty unless a table may lack records. The former partitions take no appends, so they can gain none.
Whoever moves to Kafka and then stops the built-in log has every answer marked, and every limit on the lag fails.
"""
from _durable import *


def main():
    with Cluster(*SMALL, *HASTY, "--seal-rows", "1") as cluster:
        kafka, row, count = Kafka(cluster), {"__time": now_ms()}, lambda **fields: cluster.sql("SELECT COUNT(*) FROM t", **fields)[1]
        kafka.create("t")
        table = cluster.create("t", {})
        cluster.append("t", [row])
        need(cluster.call("/v1/tables/t?confirm=true", {**table, "source": {"kafka": kafka.address}}, method="PUT")[0] == 200, "the move was refused")
        need(until(lambda: count(max_lag_ms=0).get("rows") == [[1]]), "the built-in log was not read")
        time.sleep(30)
        need(cluster.call("/v1/tables/t/events?partition=0", json.dumps(row).encode())[0] != 200, "the built-in log still takes appends")
        cluster.signal(cluster.role("log")[0], signal.SIGKILL), kafka.produce("t", [row])
        time.sleep(20)
        need(until(lambda: count()["rows"] == [[2]]), "Kafka was not read")
        promised(until(lambda: not count()["stale"], 10), f"the answer has every event, but says {count()['stale']}")


run(main)
