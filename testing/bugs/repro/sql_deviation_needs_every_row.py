#!/usr/bin/env python3
"""STDDEV and CORR send every row to the broker, LATEST every distinct value, and no summary keeps their states.

Promise: Q20 of PROMISES.md.
Right: the same answers beside nodes of 0.3.1, from summaries, under a row filter, after a deletion and from rolled-up days. Days that
0.3.1 rolled up still give their LATEST.
"""
import math
import statistics

from _secure import user
from _upgrade import *

COLUMNS = {"k": "long", "v": "long", "w": "double"}
ROWS = [{"__time": TODAY - 20 * DAY + n * 100, "k": n % 3, "v": 10**15 + n * n % 11, "w": n % 7 / 4} for n in range(6000)]
CALLS = "STDDEV_POP(v), CORR(v, w), LATEST(v), EARLIEST_BY(v, w)"


def right(rows: list[dict]) -> list[float]:
    v, w = [row["v"] - 10**15 for row in rows], [row["w"] for row in rows]
    return [statistics.pstdev(v), statistics.correlation(v, w), rows[-1]["v"], min(zip(w, v))[1] + 10**15]


def expect(c: Cluster, when: str, rows: list[dict], **options: object) -> None:
    wanted = [right([row for row in rows if row["k"] == k]) for k in sorted({row["k"] for row in rows})]
    for groups, lines in ("k", wanted), ("ROLLUP (k)", [right(rows), *wanted]):
        got = c.rows(f"SELECT {CALLS} FROM t GROUP BY {groups} ORDER BY k", **options)
        agree = [a[2:] == b[2:] and all(map(math.isclose, a[:2], b[:2])) for a, b in zip(got, lines, strict=True)]
        promised(all(agree), f"{when}, by {groups}: {got}, and not {lines}")


def main() -> None:
    with OldCluster(V0_3_1, *QUICK, "--summary-rows", "1", token="an-admin-token-of-32-characters!") as c:
        c.create("old", COLUMNS, chunk="1d", keep={"raw": "2d"}, summaries=[{"by": ["k"], "aggregates": ["LATEST(v)"]}])
        table = c.create("t", COLUMNS, chunk="1d", tuning="off")
        c.load("old", ROWS)
        c.load("t", ROWS)
        rolled_up(c, "old")
        c.switch(BINARY, c.role("broker"))
        expect(c, "beside old servers", ROWS)
        summaries = [{"by": ["k"], "aggregates": ["STDDEV(v)", "COVAR_POP(v, w)", "LATEST(v)", "EARLIEST_BY(v, w)"]}]
        early = c.call("/v1/tables/t?confirm=true", {**table, "summaries": summaries}, method="PUT")
        promised(early[0] != 200, "a summary was declared that the old servers cannot build")
        c.upgrade()
        promised(c.rows("SELECT LATEST(v) FROM old") == [[ROWS[-1]["v"]]], "the days of 0.3.1 give another LATEST")

        declared = c.call("/v1/tables/t?confirm=true", {**table, "summaries": summaries}, method="PUT")
        if not promised(declared[0] == 200, f"the summary got {declared}"):
            return
        query = f"SELECT {CALLS} FROM t GROUP BY ROLLUP (k)"
        promised(until(lambda: c.sql(query, cache=False)[1]["stats"]["rows_read"] < 100, 60), "the summary is not read")
        expect(c, "from the summary", ROWS)
        tenant = user(c, "tenant", "t", ["read"], "k = 1")
        expect(c, "under a row filter", ROWS[1::3], token=tenant)
        c.cli("table", "delete", "t", "--where", "w = 0", "--yes")
        left = [row for row in ROWS if row["w"]]
        expect(c, "just after a deletion", left)
        update(c, table, summaries=summaries, keep={"raw": "2d"})
        rolled_up(c)
        expect(c, "from rolled-up days", left)


run(main)
