#!/usr/bin/env python3
"""A quantile of plain bell-shaped or even values is over 1% from its rank, if they reach over four powers of two.

Promise: Q8 of PROMISES.md, a rank error of 0.8%. docs/reference/sql.md says so of values that are "spread evenly or like a bell".
Cause: `is_spread` in crates/scan/src/sketch/quantiles/mod.rs counts the thin tail towards 0, whose buckets are tiny, and then the middle keeps 7 bits.
Right: a rank within 0.8% of the fraction, as for the narrower bell of the control.
"""
import bisect, random
from _sql import *

ROWS, FRACTIONS = 200_000, [n / 100 for n in range(1, 100)]


def main():
    draw = random.Random(1)
    columns = {name: [draw.gauss(130, spread) for _ in range(ROWS)] for name, spread in [("narrow", 13), ("wide", 32), ("across_0", 42)]}
    columns["even"] = [draw.uniform(0, 66) for _ in range(ROWS)]
    columns["tailed"] = [draw.gauss(130, 20) if n % 200 else draw.uniform(0, 130) ** 2 / 130 for n in range(ROWS)]
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", dict.fromkeys(columns, "double"))
        c.load("t", [{"__time": START + n, **{name: values[n] for name, values in columns.items()}} for n in range(ROWS)])
        for name, values in columns.items():
            values.sort()
            [given] = c.rows(f"SELECT {', '.join(f'APPROX_QUANTILE({name}, {it})' for it in FRACTIONS)} FROM t")
            error, fraction = max((abs(bisect.bisect(values, value) / ROWS - it), it) for value, it in zip(given, FRACTIONS))
            (need if name == "narrow" else promised)(error <= 0.008, f"the quantile {fraction} of {name} is {error:.2%} from its rank")


run(main)
