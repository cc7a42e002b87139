"""Two uses of a `WITH` query disagree on their sums of doubles if the query also has a cast that needs its guard.

Promise: docs/reference/sql.md: where a query compares the sums of doubles of a `WITH` query's uses, those are rounded alike.
Cause: the guarded attempt let each use's conditions into its own scan (`optimize` in crates/sql/src/optimizer/mod.rs).
Right: each group meets itself.
"""
import random

from _sql import START, control, right
from harness import Cluster, run

JOINED = "WITH t AS (SELECT k, SUM(x) AS s FROM m GROUP BY 1) SELECT COUNT(*) FROM t a JOIN t b ON a.s = b.s JOIN names n ON n.k = a.k"


def main():
    draw = random.Random(1)
    with Cluster("--threads", "2", "--memory", "2GiB", "--servers", "2", "--ingesters", "1") as c:
        c.create("m", {"k": "long", "id": "long", "x": "double"}, chunk="1d")
        c.load("m", [{"__time": START + n * 50_000, "k": draw.randrange(50), "id": n, "x": draw.random()} for n in range(60_000)])
        c.create("names", {"k": "long", "v": "string"})
        c.load("names", [{"__time": START, "k": k, "v": str(k) if k < 60 else "x"} for k in range(61)])
        for partitioned in False, True, True:
            options = {"cache": False, "partitioned": partitioned}
            control(c, f"{JOINED} WHERE a.k < 30 AND b.k >= 10", [[20]], **options)
            numbers = "SELECT v FROM (SELECT v FROM names EXCEPT SELECT v FROM names WHERE k = 60) z WHERE CAST(v AS BIGINT) >= 0"
            right(c, f"{JOINED} WHERE a.k < 30 AND b.k >= 10 AND n.v IN ({numbers})", [[20]], **options)


run(main)
