"""The rows of a plain query are loaded back with `--replace`, which hides a row that came after that query.

Promise: README, promise 3: a saved event never disappears. docs/guides/loading.md says that such a query is not watched.
Cause: a query, as `COPY TO` is one, leaves no trace in the catalog. journal/exports-and-replacements.md has the rules that were weighed.
Right: the load is refused, or keeps the later row.
"""
import json

from _connect_kit import SMALL, said
from harness import Cluster, promised, run, until

HOUR = "2026-01-09T10:00:00Z/2026-01-09T11:00:00Z"


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"id": "long"})
        c.load("t", [{"__time": "2026-01-09T10:05:00Z", "id": 1}])
        queried = c.rows(f"SELECT * FROM t WHERE TIME_IN_INTERVAL(__time, '{HOUR}')")
        path = c.file("queried.json", json.dumps([{"__time": time, "id": n} for time, n in queried]))
        c.load("t", [{"__time": "2026-01-09T10:35:00Z", "id": 2}])
        done = c.cli("load", "t", path, "--replace", HOUR, check=False)
        rows = until(lambda: c.sql("SELECT id FROM t ORDER BY 1", max_lag_ms=0)[1].get("rows"))
        promised(rows == [[1], [2]], f"the table has lost its later row: {said(done)}")


run(main)
