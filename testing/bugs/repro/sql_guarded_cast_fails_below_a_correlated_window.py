#!/usr/bin/env python3
"""In a correlated subquery, a guarded cast of its own column can fail below a window, or below a `GROUP BY` whose groups are a value or a `LATERAL`.

Promise: docs/reference/sql.md, "a condition guards those after it". It advises TRY_CAST here.
Cause: crates/sql/src/optimizer/detach.rs computes these for all outer rows at once. per_row.rs serves only totals, and groups that are tested.
Right: the answers of TRY_CAST.
"""
from _sql import *

ROWS = "FROM u WHERE j = k AND CAST(v AS BIGINT) > 5"
ANSWERS = {
    f"SELECT k, (SELECT COUNT(*) {ROWS} GROUP BY j) FROM t": [["n", 1]],
    f"SELECT k, r FROM t, LATERAL (SELECT RANK() OVER (ORDER BY v) AS r {ROWS}) l": [["n", 1]],
}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"k": "string"})
        c.create("u", {"j": "string", "v": "string"})
        c.load("t", [{"__time": START, "k": "n"}])
        c.load("u", [{"__time": START, "j": "n", "v": "6"}, {"__time": START, "j": "m", "v": "z"}])
        for query, answer in ANSWERS.items():
            control(c, query.replace("CAST", "TRY_CAST"), answer)
            right(c, query, answer)


run(main)
