"""`TRY_CAST(n AS DATE)` fails the query if one long is in microseconds, and `TRY_CAST(n AS TIMESTAMP)` gives the year 57971.

Promise: docs/reference/sql.md: "`CAST` fails on a value that does not fit, and `TRY_CAST` gives null." Times lie in the years 1 to 9999.
Cause: the cast of a long to a time checks no range. The step from there to a date does, and fails although the cast is a try.
Right: both are null.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from harness import Cluster, run

MILLIS = 1_767_225_600_000


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2026-01-01", "n": n} for n in [MILLIS, MILLIS * 1000]])
        for kind in ["DATE", "TIMESTAMP"]:
            control(c, f"SELECT COUNT(TRY_CAST(n AS {kind})) FROM t WHERE n = {MILLIS}", [[1]])
            right(c, f"SELECT COUNT(TRY_CAST(n AS {kind})) FROM t", [[1]])


run(main)
