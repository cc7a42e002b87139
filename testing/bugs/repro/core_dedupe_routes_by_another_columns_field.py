"""Repeats of an id are stored twice if the id is computed from a column such as event_id and the table also has a column eventId.

Promise: DD5 and DD1 (docs/guides/deduplication.md): an append without a partition sends each line to the partition of its id.
Cause: `TableSpec::for_routing` in crates/types/src/dedupe.rs leaves out the columns that the id does not need. Without the column eventId,
the broker lets event_id read that field by its folded name, which the ingester does not. So lines are routed by another id than is stored.
Right: each id is stored once.
"""
import json

from harness import Cluster, need, now_ms, promised, run, until


def rows_and_ids(cluster, table, other):
    columns = {"event_id": "string", other: "string", "k": "string", "id": {"type": "string", "as": "COALESCE(event_id, k)"}}
    cluster.create(table, columns, dedupe={"by": ["id"], "within": "1h"}, source={"partitions": 4})
    for attempt in range(2):
        events = [{"__time": now_ms(), "k": str(k), other: f"delivery-{attempt}-{k}"} for k in range(100)]
        status, reply = cluster.call(f"/v1/tables/{table}/events", "".join(json.dumps(event) + "\n" for event in events).encode())
        need(status == 200, f"an append got {status} {reply}")
    query = f"SELECT COUNT(*), COUNT(DISTINCT id) FROM {table}"
    until(lambda: cluster.sql(query, max_lag_ms=0)[0] == 200)
    return cluster.rows(query, max_lag_ms=0)[0]


def main():
    with Cluster("--threads", "2", "--memory", "2GiB", "--servers", "1", "--ingesters", "1") as cluster:
        got = rows_and_ids(cluster, "control", "deliveryId")
        need(got == [100, 100], f"the control has {got}")
        rows, ids = rows_and_ids(cluster, "t", "eventId")
        promised(rows == ids, f"{ids} ids were sent twice, and {rows} rows are stored")


run(main)
