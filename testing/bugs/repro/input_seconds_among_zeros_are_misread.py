#!/usr/bin/env python3
"""An inferred `__time` of epoch seconds is silently stored in January 1970 if over a tenth of its cells are 0, -1 or dates such as 20240305.

Promise: README, never silently wrong. docs/guides/loading.md: inference asks if some numbers "are dates such as 20240305".
Cause: `misread_by` in import/src/infer/times.rs finds nothing if no format fits nine tenths of the values, and none is an ISO time or in
milliseconds. `take_time` in propose.rs then gives a column without a format, and `likely_format` in doubts.rs doubts only if all are seconds.
Right: a refusal, or the seconds' true times, as in the control with two zeros. So for other mixes, and for a declared table. It needs pyarrow.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        def stored_time(table, stray, count):
            """That of the cells in seconds, or None if the load is refused."""
            rows = "1709625600,1\n" * (100 - count) + f"{stray},0\n" * count
            if c.cli("load", table, c.file("rows.csv", "__time,n\n" + rows), check=False).returncode == 0:
                return c.rows(f"SELECT MAX(__time) FROM {table} WHERE n = 1")[0][0]

        right = "2024-03-05T08:00:00.000Z"
        need(stored_time("control", 0, 2) == right, "the control is wrong")
        for number, stray in enumerate([0, -1, 20240305]):
            got = stored_time(f"t{number}", stray, 30)
            promised(got in (None, right), f"beside 30 cells of {stray}, 70 of 1709625600 were stored as {got}")

        # The last cell of each is one that would be misread.
        iso, millis = "2024-03-05T08:00:00Z", 1709625600000
        mixes = [([iso] * 50 + [500000000], "1985"), ([500000000] * 50, "1985"), ([20240305, 202403050815] * 25, "2024")]
        mixes += [([millis] * 1500 + [1709625600], "2024"), ([0] * 30 + [1709625600] * 70, "2024"), ([-2208988800000, millis, 1709625600], "2024")]
        for number, (cells, year) in enumerate(mixes):
            path = c.file("mix.csv", "__time,n\n" + "".join(f"{cell},{n}\n" for n, cell in enumerate(cells)))
            c.create(f"declared{number}", {"n": "long"})
            for table in f"inferred{number}", f"declared{number}":
                if c.cli("load", table, path, check=False).returncode == 0:
                    [[got]] = c.rows(f"SELECT __time FROM {table} WHERE n = {len(cells) - 1}")
                    promised(got.startswith(year), f"in {table}, {cells[-1]} after {cells[0]} was stored as {got}")

        import pyarrow, pyarrow.parquet

        for table, last, loads in ("all_millis", millis, True), ("late_seconds", 1709625600, False):
            pyarrow.parquet.write_table(pyarrow.table({"__time": [millis] * 1500 + [0, last]}), path := f"{c.dir}/mix.parquet")
            promised((c.cli("load", table, path, check=False).returncode == 0) == loads, f"the load of {table} from Parquet is judged wrongly")


run(main)
