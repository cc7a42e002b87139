#!/usr/bin/env python3
"""Tries A16 and A17 of ../PROMISES.md on logs with odd ends, on tables whose logs change, and on every kind of query.

This is a check, not one bug: it exits with 0 if both held. Each table is named after what happens to it.
"""
import psycopg
from _durable import *
from confluent_kafka import Producer

QUIET = {"committed", "aborted", "expired", "loaded"}
BEHIND = {"second_topic", "moved", "recreated_table", "appended", "junk", "new_table"}
LOST = {"trimmed", "recreated_topic", "deleted_topic"}
QUERIES = ["SELECT MAX(__time) FROM appended", "SELECT * FROM appended LIMIT 1", "SELECT (SELECT COUNT(*) FROM appended)", "SELECT COUNT(*) FROM appended WHERE __time > NOW()",
           "SELECT COUNT(*) FROM TABLE(APPEND('loaded', 'appended'))", "SELECT COUNT(*) FROM sys.nodes, appended", "SELECT n FROM loaded EXCEPT SELECT n FROM appended",
           "SELECT COUNT(*) FROM loaded WHERE n IN (SELECT n FROM appended WHERE n = 99)"]
COUNTS = {"intervals": ["2000/2100"], "granularity": "all", "aggregations": [{"type": "count", "name": "c"}]}
NATIVE = {"timeBoundary": {}, "dataSourceMetadata": {}, "segmentMetadata": {}, "scan": {"intervals": ["2000/2100"]}, "timeseries": COUNTS, "topN": dict(dimension="n", metric="c", threshold=2, **COUNTS)}
ROWS = [{"__time": now_ms(), "n": n} for n in range(5)]


def stale_tables(cluster):
    return {table for table in QUIET | BEHIND | LOST if cluster.sql(f'SELECT COUNT(*) FROM "{table}"')[1]["stale"]}


def ask_in_every_way(cluster):
    for query in QUERIES:
        for fields in {}, {"estimate": True}, {"allow_partial": True}:
            promised([entry["table"] for entry in cluster.sql(query, **fields)[1]["stale"]] == ["appended"], f"{query} with {fields} is not marked")
    for kind, fields in NATIVE.items():
        query = dict(queryType=kind, dataSource="appended", **fields)
        promised("appended" in urllib.request.urlopen(cluster.url + "/druid/v2", json.dumps(query).encode()).headers.get("X-Baton-Stale", ""), f"{kind} is not marked")
        promised(cluster.call("/druid/v2", {**query, "context": {"maxLagMs": 15_000}})[0] == 503, f"{kind} ignores its limit")
    for command in ["export", QUERIES[0], f"{cluster.dir}/out.csv"], ["sql", "--async", QUERIES[0]]:
        promised("STALE: table appended" in cluster.cli(*command).stderr, f"{command} is not marked")
    with psycopg.connect("host=127.0.0.1 dbname=druid user=ann") as session:
        session.add_notice_handler((notices := []).append)
        session.cursor("rows").execute("SELECT * FROM appended").fetchall()
        promised(notices, "a cursor is not marked")


def main():
    with Cluster(*SMALL, "--pg-port", "5432") as cluster:
        kafka, files = Kafka(cluster), {}
        source, on_kafka = {"kafka": kafka.address}, LOST | QUIET - {"loaded"} | {"second_topic"}
        for topic in on_kafka | {"other", "moved", "new_table"}:
            kafka.create(topic), kafka.produce(topic, ROWS)
        for table in QUIET | LOST | BEHIND - {"new_table"}:
            files[table] = cluster.create(table, {"n": "long"}, source=source if table in on_kafka else {"partitions": 1})
            table in on_kafka or (cluster.load if table == "loaded" else cluster.append)(table, ROWS)
        producer = Producer({**kafka.config, "transactional.id": "last"})
        producer.init_transactions(90)
        for topic, end in ("committed", producer.commit_transaction), ("aborted", producer.abort_transaction):
            producer.begin_transaction(), producer.produce(topic, json.dumps(ROWS[0])), producer.flush(30), end(30)
        need(until(lambda: all(cluster.sql(f'SELECT COUNT(*) FROM "{table}"', max_lag_ms=0)[0] == 200 for table in files), 90), "the tables never were fresh")
        kafka.trim("expired", len(ROWS))

        [cluster.signal(node, signal.SIGSTOP) for node in cluster.role("ingester")]
        for table, topics in ("second_topic", ["second_topic", "other"]), ("moved", ["moved"]):
            need(cluster.call(f"/v1/tables/{table}?confirm=true", {**files[table], "source": {**source, "topics": topics}}, method="PUT")[0] == 200, "an update was refused")
        cluster.call("/v1/tables/recreated_table", method="DELETE"), cluster.create("recreated_table", {"n": "long"})
        cluster.append("recreated_table", ROWS[:1]), cluster.append("appended", ROWS), cluster.append("junk", b"nonsense\n")
        kafka.produce("trimmed", ROWS), kafka.trim("trimmed", 2 * len(ROWS)), kafka.delete("deleted_topic")
        kafka.delete("recreated_topic"), kafka.create("recreated_topic"), kafka.produce("recreated_topic", ROWS)  # It ends where the former one did.
        time.sleep(20)
        cluster.create("new_table", {"n": "long"}, source=source)
        promised((stale := stale_tables(cluster)) == BEHIND | LOST, f"with paused ingesters, these are wrongly marked or not: {stale ^ (BEHIND | LOST)}")
        ask_in_every_way(cluster)

        [cluster.signal(node, signal.SIGCONT) for node in cluster.role("ingester")]
        promised(until(lambda: stale_tables(cluster) == LOST, 90, 1), f"afterwards, these are stale: {stale_tables(cluster)}")
        cluster.signal(cluster.role("log")[0], signal.SIGKILL), time.sleep(20)
        promised((stale := stale_tables(cluster)) == LOST | {"recreated_table", "appended", "junk"}, f"without the built-in log, these are stale: {stale}")


run(main)
