"""Two event streams and a dimension, in a cluster and in DuckDB, with queries that run on the servers."""
import duckdb
from harness import Cluster

BY_USER = "PARTITION BY u ORDER BY id"
QUERIES = [
    """SELECT e.kind, COUNT(*), SUM(o.cents), COUNT(DISTINCT o.id) FROM events e JOIN orders o
        ON e.u = o.u AND e.__time <= o.__time AND e.__time > o.__time - INTERVAL '1' HOUR GROUP BY 1""",
    "SELECT COUNT(*), COUNT(e.id), COUNT(o.id), SUM(e.id - o.id) FROM events e FULL JOIN orders o ON e.id = o.id * 7 AND e.kind <> 'k1'",
    "SELECT COUNT(*), SUM(id) FROM events WHERE id NOT IN (SELECT id * 3 FROM orders)",
    "SELECT COUNT(*), SUM(id) FROM events WHERE id NOT IN (SELECT NULLIF(id * 3, 3000) FROM orders)",
    f"SELECT kind, SUM(id - before), MAX(n) FROM (SELECT *, LAG(id) OVER ({BY_USER}) AS before, RANK() OVER ({BY_USER}) AS n FROM events) t GROUP BY 1",
    f"""SELECT label, COUNT(*), SUM(spent) FROM (SELECT id, SUM(cents) OVER ({BY_USER}) AS spent FROM orders) o
        JOIN events e ON e.id = o.id JOIN kinds USING (kind) GROUP BY ROLLUP (label)""",
    # The side that is kept has fewer rows, and the other has few once it is narrowed.
    "SELECT COUNT(*), COUNT(e.id) FROM (SELECT __time FROM orders WHERE id < 55000) o LEFT JOIN events e ON e.__time = o.__time",
    # Which rows tie is left open, so this is right only if each stage reads one outcome of the stage before.
    """SELECT COUNT(*), COUNT(DISTINCT id), SUM(n) FROM (SELECT id, n, MAX(id) OVER (PARTITION BY n % 1000) AS last
        FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY id % 500) AS n FROM events) a) b WHERE last >= id""",
]


def load(cluster: Cluster, rows: int) -> duckdb.DuckDBPyConnection:
    """One user has a third of the events, and a tenth have none."""
    user = f"CASE WHEN i % 10 = 1 THEN NULL WHEN i % {{}} = 0 THEN 7 ELSE (hash(i) % {rows // 8})::BIGINT END AS u"
    tables = {
        "events": f"SELECT epoch_ms(1700000000000 + i * 1000) AS __time, i AS id, {user.format(3)}, 'k' || i % 7 AS kind FROM range({rows}) r(i)",
        "orders": f"SELECT epoch_ms(1700000000000 + i * 2000) AS __time, i AS id, {user.format(50_000)}, i % 977 AS cents FROM range({rows // 4}) r(i)",
        "kinds": "SELECT epoch_ms(1700000000000) AS __time, 'k' || i AS kind, 'label ' || i % 3 AS label FROM range(6) r(i)",
    }
    oracle = duckdb.connect(config={"threads": 2})
    for name, query in tables.items():
        oracle.execute(f"CREATE TABLE {name} AS {query}; COPY {name} TO '{cluster.dir}/{name}.parquet'")
        cluster.cli("load", name, f"{cluster.dir}/{name}.parquet")
    return oracle


def in_order(rows: list) -> list[str]:
    return sorted(str(list(row)) for row in rows)
