#!/usr/bin/env python3
"""If more than a tenth of an inferred `__time` are dates such as 20240305 among ISO times, they are silently stored in 1970. Fewer are refused.

Promise: docs/guides/loading.md: inference "asks if some numbers are in a larger unit than the others, or are dates such as 20240305". README, never silently wrong.
Cause: crates/import/src/infer/times.rs, `misread_by`, returns None if no format fits nine tenths of the values, unless some are epoch milliseconds.
`take_time` in propose.rs then gives a field named `__time` a column without a format. Right: the refusal of the control, or the true times.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        def load(table, stray, count, step=1):
            cells = (["2024-03-04T08:00:00Z"] * (100 - count) + [stray] * count)[::step]
            return c.cli("load", table, c.file("rows.csv", "__time,n\n" + "".join(f"{cell},1\n" for cell in cells)), check=False).returncode == 0

        for number, stray in enumerate(["20240305", "202403050815", "20240305081500", "1709625600"]):
            need(not load(f"control{number}", stray, 2), f"the control, with two of {stray}, was loaded")
            for table, step in [(f"last{number}", 1), (f"first{number}", -1)]:
                if load(table, stray, 30, step):
                    years = c.rows(f"SELECT EXTRACT(YEAR FROM __time), COUNT(*) FROM {table} GROUP BY 1 ORDER BY 1")
                    promised(years == [[2024, 100]], f"30 times {stray} among 70 ISO times of 2024 were stored in the years {years}")


run(main)
