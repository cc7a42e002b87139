#!/usr/bin/env python3
"""Under a row filter that names no tenant, sums, variances, the order of rows and what a LIMIT gives show where hidden values lie, for good.

Promise: nothing in such a user's answer depends on a hidden row.
Cause: files are cut along the sort key at values that follow from all rows, and the rows of one file were added up and returned together.
Right: two tables that differ only in hidden values give the same answers, and a sum of doubles is the exact one, rounded once.
"""
import math
import random
import statistics

from _cuts import load_and_cut
from _secure import ADMIN, user
from harness import DAY, Cluster, need, now_ms, promised, run, until

QUERIES = [
    "SELECT SUM(x), AVG(x), SUM(x * 3), SUM(x) FILTER (WHERE n > 3), MIN(x), COUNT(x) FROM TWIN",
    "SELECT VAR_POP(x), STDDEV(x), STDDEV(n), CORR(x, n), COVAR_POP(x, n) FROM TWIN",
    "SELECT n, SUM(x) FROM TWIN GROUP BY 1",
    "SELECT n, SUM(x), COUNT(DISTINCT email) FROM TWIN GROUP BY 1 ORDER BY 2 DESC NULLS LAST LIMIT 3",
    "SELECT n, SUM(x), STDDEV(x) FROM TWIN GROUP BY ROLLUP (n) ORDER BY 1",
    "SELECT email FROM TWIN",
    "SELECT x FROM TWIN LIMIT 5",
    "SELECT * FROM TWIN LIMIT 5 OFFSET 100",
    "SELECT email, COUNT(*) FROM TWIN GROUP BY 1 LIMIT 5",
    "SELECT DISTINCT x FROM TWIN LIMIT 5",
    "SELECT ARRAY_AGG(email) FROM TWIN",
    "SELECT x, ROW_NUMBER() OVER () FROM TWIN",
]


def main():
    draw, at = random.Random(1), (now_ms() // DAY - 10) * DAY

    def row(letter, secrecy):
        time, x = at + draw.randrange(990), draw.random() * 10 ** draw.randrange(-9, 9)
        return {"__time": time, "secrecy": secrecy, "email": f"{letter}{draw.random()}", "n": draw.randrange(9), "x": x}

    own, tokens = [row(draw.choice("bcxy"), 0) for _ in range(600)], {}
    with Cluster("--threads", "2", "--file-rows", "1000", "--summary-rows", "300", token=ADMIN) as cluster:
        for letter in "am":
            table, columns = f"hidden_{letter}", {"secrecy": "long", "email": "string", "n": "long", "x": "double"}
            summary = {"by": ["secrecy", "n"], "aggregates": ["SUM(x)"]}
            cluster.create(table, columns, sort_by=["email"], summaries=[summary], tuning="off")
            load_and_cut(cluster, table, own, [row(letter, 9) for _ in range(11_280)])
            tokens[table] = user(cluster, table, table, ["read"], "secrecy < 5")
        need(until(lambda: cluster.call("/v1/status")[1]["settled"], 120, 0.5), "the cluster did not settle")

        answers = []
        for query in QUERIES:
            replies = [cluster.sql(query.replace("TWIN", table), token) for table, token in tokens.items()]
            need(all(status == 200 for status, _ in replies), f"{query} got {replies}")
            answers.append([reply["rows"] for _, reply in replies])
        differing = [query for query, (first, *others) in zip(QUERIES, answers, strict=True) if any(it != first for it in others)]
        promised(not differing, f"hidden values change {len(differing)} answers: {differing}")
        values, total, variance = [it["x"] for it in own], answers[0][0][0][0], answers[1][0][0][0]
        promised(total == math.fsum(values), f"the sum is {total}, and not {math.fsum(values)}")
        promised(math.isclose(variance, statistics.pvariance(values), rel_tol=1e-14), f"the variance {variance} is wrong")


run(main)
