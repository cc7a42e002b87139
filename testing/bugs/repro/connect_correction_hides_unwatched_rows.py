"""An export is loaded back with `--replace`, and hides a row that another replacement has brought, or that came after a plain query.

Promise: README, promise 3: a saved event never disappears. docs/guides/loading.md says that neither is watched.
Cause: the catalog cannot tell a second run of one correction from another replacement. A query, as `COPY TO` is one, leaves no trace in it.
Right: each of these loads is refused, or keeps the later row.
"""
import json

from _connect_kit import SMALL, said
from harness import Cluster, promised, run, until

HOUR = "2026-01-09T10:00:00Z/2026-01-09T11:00:00Z"
LATE = {"__time": "2026-01-09T10:35:00Z", "id": 2}


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        for table in "replaced", "queried":
            c.create(table, {"id": "long"})
            c.load(table, [{"__time": "2026-01-09T10:05:00Z", "id": 1}])
            query = f"SELECT * FROM {table} WHERE TIME_IN_INTERVAL(__time, '{HOUR}')"
            if table == "replaced":
                c.cli("export", query, path := f"{c.dir}/{table}.csv")
                c.load(table, [LATE], "--replace", "2026-01-09T10:30:00Z/2026-01-09T10:40:00Z", "--overwrite")
            else:
                path = c.file("queried.json", json.dumps([{"__time": time, "id": n} for time, n in c.rows(query)]))
                c.load(table, [LATE])
            done = c.cli("load", table, path, "--replace", HOUR, check=False)
            rows = until(lambda table=table: c.sql(f"SELECT id FROM {table} ORDER BY 1", max_lag_ms=0)[1].get("rows"))
            promised(rows == [[1], [2]], f"{table} has lost its later row: {said(done)}")


run(main)
