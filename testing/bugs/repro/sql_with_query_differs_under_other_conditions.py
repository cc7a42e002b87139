"""Two uses of a `WITH` query disagree: on sums of doubles if they have different conditions or run in stages, and on frames with ties.

Promise: docs/reference/sql.md, "All uses of a `WITH` query or a view choose the same among rows that tie", and round their sums alike.
Cause: a condition went below the pin of crates/sql/src/optimizer/inexact.rs, stages read equal scans twice, and
crates/sql/src/optimizer/ties.rs left a window alone if further keys would narrow its frame.
Right: each row of one use equals its row in the other.
"""
import random

from _sql import START, control, right
from harness import Cluster, run

TOTALS = "WITH t AS (SELECT k, SUM(x) AS s FROM m GROUP BY 1)"


def main():
    draw = random.Random(1)
    with Cluster("--threads", "2", "--memory", "2GiB", "--servers", "2", "--ingesters", "1") as c:
        c.create("m", {"k": "long", "id": "long", "x": "double", "note": "string"}, chunk="1d")
        c.load("m", [{"__time": START + n * 50_000, "k": draw.randrange(50), "id": n, "x": draw.random(), "note": str(n)} for n in range(60_000)])
        control(c, f"{TOTALS} SELECT COUNT(*) FROM t a JOIN t b ON a.s = b.s", [[50]])
        for partitioned in [False] + [True] * 5:
            options = {"cache": False, "partitioned": partitioned}
            right(c, f"{TOTALS} SELECT COUNT(*) FROM t a JOIN t b ON a.s = b.s", [[50]], **options)
            right(c, f"{TOTALS} SELECT COUNT(*) FROM t a JOIN t b ON a.s = b.s WHERE a.k < 30 AND b.k >= 10", [[20]], **options)
            right(c, f"{TOTALS} SELECT COUNT(*) FROM t WHERE s IN (SELECT s FROM t WHERE k <> 3)", [[49]], **options)
        fallible = "WITH t AS (SELECT k, SUM(x * (100 / k)) AS s, SUM(x) AS plain FROM m GROUP BY 1) SELECT COUNT(*) FROM t a JOIN t b"
        right(c, f"{fallible} ON a.s = b.s WHERE a.k % 2 = 1 AND b.k > 5", [[22]])
        right(c, f"{fallible} ON a.s > b.plain WHERE a.k = 1 AND b.k = 0", [[1]])
        for partitioned in False, True:
            places = "WITH t AS (SELECT id, e, ROW_NUMBER() OVER (PARTITION BY id) AS r FROM m, UNNEST(ARRAY[k, id, 3]) u(e) WHERE id < 9000)"
            right(c, f"{places} SELECT SUM(b.e) FROM t a JOIN t b ON a.id = b.id AND a.r + 2 = b.r", [[27_000]], partitioned=partitioned)
            for call in "LAST_VALUE(x) OVER (ORDER BY k)", "NTH_VALUE(x, 2) OVER (PARTITION BY k ORDER BY id % 3)":
                rows = f"WITH t AS (SELECT id, note, {call} AS v FROM m WHERE id % 50 = 0)"
                right(c, f"{rows} SELECT COUNT(a.note) FROM t a JOIN t b ON a.id = b.id AND a.v <> b.v", [[0]], partitioned=partitioned)


run(main)
