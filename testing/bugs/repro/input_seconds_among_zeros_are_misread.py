#!/usr/bin/env python3
"""An inferred `__time` of epoch seconds is silently stored in January 1970 if over a tenth of its cells are 0, -1 or dates such as 20240305.

Promise: README, never silently wrong. docs/guides/loading.md: inference asks if some numbers "are dates such as 20240305".
Cause: `misread_by` in import/src/infer/times.rs finds nothing if no format fits nine tenths of the values, and none is an ISO time or in
milliseconds. `take_time` in propose.rs then gives a column without a format, and `likely_format` in doubts.rs doubts only if all are seconds.
Right: a refusal, or the seconds' true times, as in the control with two zeros.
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


run(main)
