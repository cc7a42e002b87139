"""While servers of 0.4.0 run beside newer ones, one load stores a month of pandas as `2026-01` and as `672`, and leaves out some ids.

The command surveys the files as its own release reads them, so it has no note on the index, and infers a string for the periods.

Promise: CHANGELOG.md: "Fixes of how records are read ... take effect at `baton upgrade finish`"; README, never silently wrong.
Cause: a fix that read the metadata of pandas did not depend on the cluster's format, and a part's work did not tell a
server of 0.4.0 that it would read the file otherwise.
Right: the command refuses the load, whichever servers there are. A table that reads neither field gets all the rows.
"""
import numpy
import pandas
from _connect_kit import SMALL, Bucket, said
from _upgrade import V0_4, OldCluster
from harness import BINARY, promised, run

FILES, ROWS = 4, 600_000
TIME = {"type": "timestamp", "from": "ts"}


def main():
    with OldCluster(V0_4, *SMALL, "--servers", "2", "--ingesters", "1") as c:
        bucket = Bucket(c)
        for file in range(FILES):
            ids = pandas.RangeIndex(file * ROWS, (file + 1) * ROWS, name="id")
            columns = {"ts": pandas.Timestamp("2026-01-05 10:20"), "month": pandas.Period("2026-01"), "amount": numpy.arange(ROWS)}
            bucket.put(f"sales/{file}.parquet", pandas.DataFrame(columns, index=ids).to_parquet(compression=None))

        def load(table):
            c.create(f"{table}_both", {"__time": TIME, "month": "string", "id": "long"})
            for name in table, f"{table}_both":
                done = c.cli("load", name, "s3://baton/sales/", check=False)
                rows = c.sql(f"SELECT month, COUNT(*) FROM {name} GROUP BY 1 ORDER BY 1")[1].get("rows")
                promised(done.returncode == 1 and "pandas" in done.stderr and not rows, f"{name} has {rows}: {said(done)}")
            c.create(f"{table}_neither", {"__time": TIME, "amount": "long"})
            done = c.cli("load", f"{table}_neither", "s3://baton/sales/", check=False)
            rows = c.rows(f"SELECT COUNT(amount) FROM {table}_neither")
            promised(rows == [[FILES * ROWS]], f"{table}_neither has {rows}: {said(done)}")

        c.client = BINARY
        c.switch(BINARY, [it for it in c.nodes if it["role"] != "server"])
        load("old_servers")
        c.switch(BINARY, c.role("server")[:1])
        load("both_kinds")
        c.switch(BINARY, c.role("server")[1:])
        c.finish()
        load("finished")


run(main)
