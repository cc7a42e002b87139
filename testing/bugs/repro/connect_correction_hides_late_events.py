"""An export is corrected and loaded back with `--replace`. The rows that came between the two are hidden, and nothing says so.

Promise: README, promise 3: a saved event never disappears. docs/guides/loading.md: such a replacement is refused.
Cause: the fence of a replacement is set when its load begins, and nothing knew of the export.
Right: it is refused in any format, whatever has rewritten the file, and only if the rows lie in its interval.
"""
import pandas
from _connect_kit import SMALL, said
from harness import Cluster, promised, run, until

HOURS = {hour: f"2026-01-09T{hour}:00:00Z/2026-01-09T{hour + 1}:00:00Z" for hour in (10, 11)}


def main():
    with Cluster(*SMALL) as c:
        def totals(table):
            return until(lambda: c.sql(f"SELECT COUNT(*), SUM(price) FROM {table}", max_lag_ms=0)[1].get("rows"))[0]

        def add(table, time, price, way="stream"):
            row = {"__time": f"2026-01-09T{time}:00Z", "id": price, "price": price}
            if way == "insert":
                c.cli("sql", f"INSERT INTO {table} VALUES (TIMESTAMP '2026-01-09 {time}:00', {price}, {price})")
            else:
                (c.append if way == "stream" else c.load)(table, [row])
            totals(table)

        def export(table, hour, ending="parquet"):
            path = f"{c.dir}/{table}-{hour}.{ending}"
            c.cli("export", f"SELECT __time, id, price * 9 / 10 AS price FROM {table} WHERE TIME_IN_INTERVAL(__time, '{HOURS[hour]}')", path)
            return path

        def replace(table, path, interval, is_refused, wanted, *flags):
            done = c.cli("load", table, path, "--replace", interval, *flags, check=False)
            promised((done.returncode, "--overwrite" in done.stderr) == (is_refused, is_refused), f"{table}, {interval}: {said(done)}")
            promised(totals(table) == wanted, f"{table} has {totals(table)} for {wanted}: {said(done)}")

        def create(table, **settings):
            c.create(table, {"id": "long", "price": "long"}, **settings)
            add(table, "10:05", 100)

        for way, ending in ("stream", "parquet"), ("stream", "csv"), ("stream", "ndjson"), ("load", "parquet"), ("insert", "csv"):
            create(table := f"{way}_{ending}")
            path = export(table, 10, ending)
            add(table, "10:30", 70, way)
            if ending == "parquet":
                pandas.read_parquet(path).to_parquet(path)
            replace(table, path, HOURS[10], True, [2, 170])
            replace(table, export(table, 10, ending), HOURS[10], False, [2, 153])

        # Neither a later export of another hour nor a restart ends the watch, and rows of another hour are no reason to refuse.
        create("two")
        add("two", "11:05", 200)
        first = export("two", 10)
        add("two", "10:30", 7)
        second = export("two", 11)
        add("two", "12:30", 1)
        [c.restart(node) for node in c.role("coordinator") + c.role("broker")]
        until(lambda: c.call("/v1/status")[0] == 200, 60)
        replace("two", first, HOURS[10], True, [4, 308])
        replace("two", second, HOURS[11], False, [4, 288])
        # The table cannot tell a second run of one correction from another's, whose rows the export lacks.
        replace("two", second, HOURS[11], True, [4, 288])
        replace("two", first, HOURS[10], False, [3, 271], "--overwrite")

        create("replaced")
        path = export("replaced", 10)
        c.load("replaced", [{"__time": "2026-01-09T10:35:00Z", "id": 2, "price": 2}], "--replace", "2026-01-09T10:30:00Z/2026-01-09T10:40:00Z", "--overwrite")
        replace("replaced", path, HOURS[10], True, [2, 102])

        create("keyed", key=["id"])
        path = export("keyed", 10)
        add("keyed", "12:30", 7)
        replace("keyed", path, "all", True, [2, 107])


run(main)
