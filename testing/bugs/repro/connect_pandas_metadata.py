"""Parquet from pandas loses an evenly spaced index, and has counts such as 672 for its periods.

Promise: docs/guides/loading.md: both are refused if the table reads them.
Cause: pandas keeps them in the file's metadata, which no load looked at. A fix that read them put the index in the place of other fields.
Right: the load is refused and names the way out, which then works. A table that does not read them loads the file as before.
"""
import os

import pandas
from _connect_kit import SMALL, Bucket, said
from harness import Cluster, promised, run

FREQUENCIES = ["Y", "Y-JUN", "Q", "Q-MAR", "M", "2M", "W", "W-MON", "W-SAT", "D", "h", "min", "s", "us"]
TIMES = pandas.Series(pandas.to_datetime(["1969-02-28 23:59:59", "2026-01-05 10:20:30", "2026-12-31 00:00:00"]))


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        tables = (f"t{number}" for number in range(1000))

        def load(content, columns, selected, wanted, folder="plain"):
            """A text is `wanted` in a refusal. Without `columns`, the table is new."""
            table = next(tables)
            if columns:
                c.create(table, columns)
            os.makedirs(f"{c.dir}/{table}/{folder}")
            done = c.cli("load", table, c.file(f"{table}/{folder}/0.parquet", content), check=False)
            rows = c.sql(f"SELECT {selected} FROM {table} ORDER BY __time")[1].get("rows")
            is_right = done.returncode == 1 and wanted in done.stderr and not rows if isinstance(wanted, str) else rows == wanted
            promised(is_right, f"{table} has {rows} for {wanted}: {said(done)}")

        for frequency in FREQUENCIES:
            frame = pandas.DataFrame({"__time": TIMES, "n": 1, "p": TIMES.dt.to_period(frequency)})
            for columns in None, {"p": "string"}, {"p": "long"}, {"raw": {"type": "json", "from": "$"}}:
                load(frame.to_parquet(), columns, "*", "astype(str)")
            load(frame.to_parquet(), {"n": "long"}, "n", [[1]] * 3)
            load(frame.astype({"p": str}).to_parquet(), {"p": "string"}, "p", [[str(it)] for it in frame["p"]])

        frame = pandas.DataFrame({"__time": TIMES, "amount": [70, 80, 90]})
        for ids in [101, 102, 103], [5, 2, -1]:
            indexed, wanted = frame.set_index(pandas.RangeIndex(ids[0], 2 * ids[2] - ids[1], ids[1] - ids[0], name="order_id")), [[it] for it in ids]
            for columns, name in (None, "order_id"), ({"order_id": "long"}, "order_id"), ({"orderId": "long"}, '"orderId"'):
                load(indexed.to_parquet(), columns, name, "reset_index()")
                load(indexed.reset_index().to_parquet(), columns, name, wanted)
                load(indexed.to_parquet(index=True), columns, name, wanted)
            load(indexed.to_parquet(), {"amount": "long"}, "amount", [[70], [80], [90]])
        load(frame.assign(order_id=[101, 102, 104]).set_index("order_id").to_parquet(), None, "order_id", [[101], [102], [104]])
        load(frame.to_parquet(), None, "amount", [[70], [80], [90]])

        # Servers read a bucket's objects, and do not look at the metadata.
        bucket, indexed = Bucket(c), frame.rename_axis("order_id")
        for table, last in ("indexed", indexed), ("periods", frame.assign(order_id=TIMES.dt.to_period("M"))):
            c.create(table, {"order_id": "long"})
            for number, part in enumerate([indexed.reset_index()] * 3 + [last]):
                bucket.put(f"{table}/{number}.parquet", part.to_parquet())
            done = c.cli("load", table, f"s3://baton/{table}/", check=False)
            promised(done.returncode == 1 and "pandas" in done.stderr and not c.rows(f"SELECT * FROM {table}"), said(done))

        frame, columns = frame.rename(columns={"amount": "ID"}), {"id": "long", "store": "long"}
        for index, wanted in ("row", [[70, 77], [80, 77], [90, 77]]), ("id", "reset_index()"), ("store", "reset_index()"):
            load(frame.rename_axis(index).to_parquet(), columns, "id, store", wanted, "store=77")


run(main)
