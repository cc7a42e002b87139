#!/usr/bin/env python3
"""Reports that group by many strings give DuckDB's answers, though their nodes exchange fingerprints in place of those strings.

This is a check, not one bug: it exits with 0 if SC5 of ../PROMISES.md held. The rows lie on two servers and in the stream's tail. Some
have been deleted, a day has been replaced, and one user has a row filter.
"""
import duckdb
from harness import *

COLUMNS = {"__time": {"type": "timestamp", "format": "epoch_ms"}, "visit": "string", "shop": "string", "team": "long", "cents": "long"}
# A top-N of fewer rows would be spelled in one pass.
ROWS, STREAMED_ROWS = 1_200_000, 2_000
# Most rows belong to a few thousand long visits, and nearly each other row to one of its own.
EVENTS = f"""SELECT n % 8 * 40 * {DAY} + n AS __time,
    CASE WHEN n % 997 > 0 THEN md5((CASE WHEN n % 4 < 3 THEN floor(pow(hash(n) % 1000000 / 1e6, 3) * 9000) ELSE n END)::VARCHAR) END AS visit,
    CASE WHEN n % 101 > 0 THEN 'shop-' || hash(n, 1) % 3 END AS shop, n % 11 AS team, CASE WHEN n % 7 = 0 THEN n % 500 END AS cents FROM range"""
# The second's strings all tie, so it has to spell them all.
REPORTS = [
    "SELECT visit, MAX(cents) AS most, COUNT(*) AS n FROM t GROUP BY 1 ORDER BY n DESC, most NULLS FIRST, 1 NULLS FIRST LIMIT 50 OFFSET 300",
    "SELECT visit, shop, COUNT(*) AS n FROM t GROUP BY 1, 2 ORDER BY n, 1 NULLS FIRST, 2 NULLS FIRST LIMIT 20",
    """SELECT shop, visit, COUNT(*) AS n FROM t GROUP BY 1, 2 HAVING COUNT(cents) < 3
    ORDER BY n DESC, 1 NULLS FIRST, 2 NULLS FIRST LIMIT 100""",
    "SELECT n, COUNT(*), SUM(spent) FROM (SELECT visit, COUNT(*) AS n, SUM(cents) AS spent FROM t GROUP BY 1) v GROUP BY 1 ORDER BY 1",
    "SELECT shop, COUNT(DISTINCT visit), COUNT(*) FROM t GROUP BY 1 ORDER BY 1 NULLS FIRST",
]


def main():
    with Cluster("--threads", "2", "--node-memory", "8MiB", token="t" * 40) as cluster:
        oracle, file = duckdb.connect(config={"threads": 2}), cluster.dir + "/rows.csv"
        cluster.create("t", COLUMNS, replicas=1, tuning="off")
        oracle.execute(f"CREATE TABLE events AS {EVENTS}({ROWS}) r(n); COPY events TO '{file}'")
        cluster.cli("load", "t", file)
        need(until(lambda: cluster.call("/v1/status")[1]["settled"], 60), "the cluster does not come to rest")
        ann = cluster.call("/v1/users", {"name": "ann"})[1]["token"]
        need(cluster.call("/v1/users/ann/grants", {"table": "t", "rights": ["read"], "where": "team <> 0"})[0] == 200, "no grant")

        def compare(reports, token=None, condition="true"):
            oracle.execute(f"CREATE OR REPLACE VIEW t AS FROM events WHERE {condition}")
            for sql in reports:
                status, reply = cluster.sql(sql, token, timeout_ms=100_000)
                need(status == 200, f"{sql} got {reply}")
                promised(reply["rows"] == [list(row) for row in oracle.execute(sql).fetchall()], f"{sql} gave {reply['rows'][:10]}")
                need(token or sql is REPORTS[0] or reply["stats"]["partitioned_bytes"] > 0, f"{sql} was not partitioned")

        compare(REPORTS)
        cluster.cli("table", "delete", "t", "--where", "team = 3", "--yes")
        oracle.execute(f"DELETE FROM events WHERE team = 3 OR __time < {DAY}")
        oracle.execute(f"CREATE TABLE day AS FROM ({EVENTS}({ROWS}, {ROWS + 100_000}) r(n)) WHERE __time < {DAY}; COPY day TO '{file}'")
        cluster.cli("load", "t", file, "--replace", "1970-01-01T00:00:00Z/1970-01-02T00:00:00Z")
        streamed = oracle.execute(f"CREATE TABLE stream AS {EVENTS}({STREAMED_ROWS}) r(n); FROM stream").fetchall()
        cluster.append("t", "".join(json.dumps(dict(zip(COLUMNS, row))) + "\n" for row in streamed).encode())
        oracle.execute("INSERT INTO events FROM day UNION ALL FROM stream")
        count = "SELECT COUNT(*) FROM "
        need(until(lambda: cluster.rows(count + "t")[0][0] == oracle.execute(count + "events").fetchone()[0]), "the stream's rows do not come")
        compare(REPORTS)
        compare(REPORTS[2:], ann, "team <> 0")


run(main)
