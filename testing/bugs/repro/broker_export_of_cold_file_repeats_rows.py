#!/usr/bin/env python3
"""An export repeats a block of rows at each seam between the shares of a file that is read from deep storage.

Promise: L4, V3, V5 and O1. It also happens to local files, while their holders are down.
Right: every row comes once.
"""
import duckdb
from harness import Cluster, need, promised, run, until

ROWS = 400_000


def main():
    with Cluster("--threads", "2", "--node-memory", "8MiB") as c:
        c.create("t", {"n": "long", "id": "string", "k": "long"}, sort_by=["k"], keep={"local": "1d"})
        rows = f"SELECT epoch_ms(1700000000000 + i * 100) AS __time, i AS n, (i % 1000)::VARCHAR AS id, i % 97 AS k FROM range({ROWS}) r(i)"
        duckdb.execute(f"COPY ({rows}) TO '{c.dir}/t.parquet'")
        c.cli("load", "t", f"{c.dir}/t.parquet")
        need(until(lambda: not any(held for held, in c.rows("SELECT servers FROM sys.segments")), 60), "the files did not go cold")
        pruned = "SELECT n, REPEAT(id, 40) FROM t WHERE k IN (3, 31, 32, 48, 49, 90)", sum(n % 97 in (3, 31, 32, 48, 49, 90) for n in range(ROWS))
        for query, count in ("SELECT n, id FROM t", ROWS), pruned, ("SELECT n, REPEAT(id, 40) FROM t WHERE n % 4 = 0", ROWS // 4):
            c.cli("export", query, f"{c.dir}/out.parquet")
            found = duckdb.execute(f"SELECT COUNT(*), COUNT(DISTINCT n) FROM '{c.dir}/out.parquet'").fetchone()
            promised(found == (count, count), f"{query} exported {found[0]} rows, {found[1]} of them distinct, not {count}")


run(main)
