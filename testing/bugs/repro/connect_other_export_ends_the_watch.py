"""An export is loaded back with `--replace`, and still hides a later event without a word.

Promise: README, promise 3: a saved event never disappears. docs/guides/loading.md: a replacement is refused if its interval has got rows since the export.
Cause: crates/catalog/src/exports.rs. Any later export of that time ends the watch, also one of a count or of other rows. Only the very time
that was read is watched, and not its whole chunks.
Right: each of these loads is refused, or keeps the later row. An export of all rows of the hour can then be loaded back.
"""
from _connect_kit import SMALL, said
from harness import Cluster, promised, run, until

HOUR = "2026-01-09T10:00:00Z/2026-01-09T11:00:00Z"
WHOLE = f"TIME_IN_INTERVAL(__time, '{HOUR}')"
LATE = {"__time": "2026-01-09T10:35:00Z", "id": 2}


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        def ids(table):
            return until(lambda: c.sql(f"SELECT id FROM {table} ORDER BY 1", max_lag_ms=0)[1].get("rows"))

        for table, condition, other_export in [
            ("control", WHOLE, None),
            ("counted", WHOLE, "SELECT COUNT(*) AS n FROM counted"),
            ("filtered", WHOLE, "SELECT * FROM filtered WHERE id = 12345"),
            ("so_far", "__time >= '2026-01-09 10:00:00' AND __time < '2026-01-09 10:32:00'", None),
            ("limited", WHOLE, "SELECT * FROM limited LIMIT 1"),
            ("narrow", WHOLE, "SELECT id FROM narrow"),
            ("joined", WHOLE, "SELECT * FROM joined WHERE id NOT IN (SELECT id + 1 FROM control)"),
        ]:
            c.create(table, {"id": "long"})
            c.load(table, [{"__time": "2026-01-09T10:05:00Z", "id": 1}])
            c.cli("export", f"SELECT * FROM {table} WHERE {condition}", path := f"{c.dir}/{table}.csv")
            c.append(table, [LATE])
            ids(table)
            if other_export:
                c.cli("export", other_export, f"{c.dir}/{table}-report.csv")
            done = c.cli("load", table, path, "--replace", HOUR, check=False)
            promised(ids(table) == [[1], [2]], f"{table} has lost its later row: {said(done)}")
            c.cli("export", f"SELECT * FROM {table} WHERE {WHOLE} AND __time > '2026-01-01'", path := f"{c.dir}/{table}-again.csv")
            done = c.cli("load", table, path, "--replace", HOUR, check=False)
            promised(done.returncode == 0 and ids(table) == [[1], [2]], f"{table} cannot be corrected from a new export: {said(done)}")


run(main)
