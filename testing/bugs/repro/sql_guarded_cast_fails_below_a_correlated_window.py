#!/usr/bin/env python3
"""In a correlated subquery, a guarded cast of its own column can fail below a window, or below a `GROUP BY` whose groups are a value or a `LATERAL`.

Promise: docs/reference/sql.md, "a condition guards those after it".
Cause: crates/sql/src/optimizer/detach.rs computes these for all outer rows at once. per_row.rs serves only totals, and groups that are tested.
Right: the answers of TRY_CAST.
"""
from _sql import *

ROWS = "FROM u WHERE j = k AND CAST(v AS BIGINT) > 5"
ANSWERS = {
    f"SELECT k, (SELECT COUNT(*) {ROWS} GROUP BY j) FROM t": [["n", 1]],
    f"SELECT k, r FROM t, LATERAL (SELECT RANK() OVER (ORDER BY v) AS r {ROWS}) l": [["n", 1]],
}
# With outer rows that repeat, and that have several partners or none.
LIKE_TRY_CAST = [
    f"SELECT k, (SELECT SUM(CAST(v AS BIGINT)) {ROWS} GROUP BY j HAVING COUNT(*) > 1) FROM t",
    f"SELECT k FROM t WHERE 1 IN (SELECT ROW_NUMBER() OVER (ORDER BY v) {ROWS})",
    f"SELECT k, 2 IN (SELECT RANK() OVER (ORDER BY v) {ROWS}) FROM t",
    f"SELECT k FROM t WHERE NOT EXISTS (SELECT v {ROWS} QUALIFY RANK() OVER (ORDER BY v) = 3)",
] + [
    f"SELECT k, l.* FROM t {join} LATERAL ({subquery}) l ON {on}"
    for join in ("JOIN", "LEFT JOIN")
    for on in ("TRUE", "r > 1")
    for subquery in (
        f"SELECT v, COUNT(*) AS r {ROWS} GROUP BY v",
        f"SELECT v, COUNT(*) AS r {ROWS} GROUP BY v HAVING v > '6'",
        f"SELECT v, RANK() OVER (ORDER BY v) AS r {ROWS}",
        f"SELECT * FROM (SELECT v, COUNT(*) OVER (PARTITION BY v) AS r {ROWS}) w WHERE v > '6'",
        "SELECT v, SUM(CAST(v AS BIGINT)) OVER () AS r FROM u WHERE j = k",
    )
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"k": "string"})
        c.create("u", {"j": "string", "v": "string"})
        c.load("t", [{"__time": START, "k": "n"}])
        c.load("u", [{"__time": START, "j": "n", "v": "6"}, {"__time": START, "j": "m", "v": "z"}])
        for query, answer in ANSWERS.items():
            control(c, query.replace("CAST", "TRY_CAST"), answer)
            right(c, query, answer)
        c.load("t", [{"__time": START, "k": k} for k in ("a", "a", "b", "none", None)])
        c.load("u", [{"__time": START, "j": j, "v": v} for j, v in ("a1", "a6", "a7", "a7", "a8", "b2")])
        for query in LIKE_TRY_CAST:
            right(c, query, c.rows(query.replace("CAST", "TRY_CAST")))


run(main)
