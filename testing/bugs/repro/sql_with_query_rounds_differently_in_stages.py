"""Two uses of a `WITH` query disagree on their sums of doubles if the servers add those up in stages, so a join on them loses rows.

Promise: README: never silently wrong.
Cause: each use is computed by itself, from rows that arrive in any order. Only small scans are shared (`survey` in
crates/sql/src/run/partitioned/drive/scan.rs), since a stage's rows are dropped once they have been read.
Right: each group meets itself.
"""
import random

from _sql import START, control, right
from harness import Cluster, run

TOTALS = "SELECT id % 7 AS k, SUM(s) AS s FROM (SELECT id, SUM(x) AS s FROM m GROUP BY 1) GROUP BY 1"
QUERY = f"WITH t AS ({TOTALS}) SELECT COUNT(*) FROM t a JOIN t b ON a.s = b.s"


def main():
    draw = random.Random(1)
    with Cluster("--threads", "2", "--memory", "2GiB", "--servers", "2", "--ingesters", "1") as c:
        c.create("m", {"k": "long", "id": "long", "x": "double"}, chunk="1d")
        c.load("m", [{"__time": START + n * 50_000, "k": draw.randrange(50), "id": n, "x": draw.random()} for n in range(60_000)])
        control(c, QUERY, [[7]], cache=False, partitioned=False)
        for _ in range(5):
            right(c, QUERY, [[7]], cache=False, partitioned=True)


run(main)
