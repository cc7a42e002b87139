#!/usr/bin/env python3
"""If a few values in a hundred are widely spread, all quantiles of the others are still one number, which is far from its rank.

Promise: Q8 of PROMISES.md, "quantiles [have] a rank error of 0.8%". It is the rest of sql_quantile_lies_outside_the_values.
Cause: crates/scan/src/sketch/quantiles/mod.rs drops the same bits from all values, so the sparse ones use up the 2,048 buckets.
Right: a value whose rank is within 0.8% of the fraction, as it is without the spread values.
"""
import bisect, random
from _sql import *

ROWS = 100_000


def main():
    draw = random.Random(1)
    columns = {
        "city": [draw.gauss(48.86, 0.02) for _ in range(ROWS)],
        "latitude": [draw.gauss(48.86, 0.02) if n % 20 else draw.uniform(-55, 70) for n in range(ROWS)],
        "sent_ms": [START + draw.randrange(HOUR) if n % 20 else START - draw.randrange(5 * 365 * DAY) for n in range(ROWS)],
    }
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"city": "double", "latitude": "double", "sent_ms": "long"})
        c.load("t", [{"__time": START + n, **{name: values[n] for name, values in columns.items()}} for n in range(ROWS)])
        for name, values in columns.items():
            values.sort()
            for fraction in 0.25, 0.5, 0.9:
                [[given]] = c.rows(f"SELECT APPROX_QUANTILE({name}, {fraction}) FROM t")
                low, high = (find(values, given) / ROWS for find in (bisect.bisect_left, bisect.bisect_right))
                judge = need if name == "city" else promised
                judge(low - 0.008 <= fraction <= high + 0.008, f"the quantile {fraction} of {name} is {given}, at the rank {low:.3f}")


run(main)
