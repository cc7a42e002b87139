#!/usr/bin/env python3
"""The uses of a WITH query get different sums of doubles and approximate counts, so comparing them loses rows.

Promise: a WITH query is one relation. Sums may differ by rounding, but no rounding keeps a group's sum from equalling itself.
Cause: each use was planned and scanned by itself.
Right: each group joins itself, and one has the greatest count.
"""
import random

from _sql import START, control, right
from harness import Cluster, run

TOTALS = "WITH totals AS (SELECT shop, {} AS total, {} AS other FROM sales GROUP BY 1)"
JOINED = "SELECT COUNT(*), MIN(a.other) FROM totals a JOIN totals b ON a.shop = b.shop AND a.total = b.total"
GREATEST = "SELECT COUNT(other) > 0 FROM totals WHERE total = (SELECT MAX(total) FROM totals)"


def main():
    with Cluster("--servers", "2", "--ingesters", "1", "--threads", "3", "--memory", "1GiB") as c:
        c.create("sales", {"shop": "long", "price": "double", "buyer": "long"})
        draw = random.Random(1)
        for _ in range(3):
            c.load("sales", [{"__time": START + n * 9_000, "shop": n % 7, "price": draw.random(), "buyer": draw.randrange(10**6)} for n in range(70_000)])
        control(c, f"{TOTALS.format('SUM(buyer)', 'COUNT(*)')} {JOINED}", [[7, 30_000]])
        for _ in range(20):
            right(c, f"{TOTALS.format('SUM(price)', 'COUNT(*)')} {JOINED}", [[7, 30_000]], cache=False)
            right(c, f"{TOTALS.format('AVG(price)', 'COUNT(*)')} {GREATEST}", [[True]], cache=False)
        right(c, f"{TOTALS.format('APPROX_COUNT_DISTINCT(buyer)', 'MEDIAN(shop)')} {GREATEST}", [[True]])


run(main)
