"""`STDDEV` and `VARIANCE` of longs beyond 2^53, such as times in nanoseconds, are far off if the values lie close together.

Promise: ES1 (docs/reference/estimates.md): an answer is exact unless its query asked for an approximation.
Cause: each long becomes a double before `Moments::add` in crates/scan/src/sketch/moments.rs subtracts its origin.
Right: the spread does not depend on an offset that all values share, as in PostgreSQL, or the query is refused.
"""
import statistics

from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"micros": "long", "nanos": "long"})
        c.load("t", [{"__time": "2026-01-01", "micros": 1767225600 * 10**6 + n, "nanos": 1767225600 * 10**9 + n} for n in range(100)])
        wanted = [[statistics.stdev(range(100))]]
        control(c, "SELECT STDDEV(micros) FROM t", wanted)
        right_or_refused(c, "SELECT STDDEV(nanos) FROM t", wanted)


run(main)
