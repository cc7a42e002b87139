#!/usr/bin/env python3
"""A guarded cast of an outer column still fails in a correlated subquery with an aggregate, if it is no join key or the subquery has a GROUP BY.

Promise: docs/reference/sql.md, "a condition guards those after it". These are neither of the two forms that it and the README except.
Cause: inferred from the code. crates/sql/src/optimizer/guards.rs copies a guard that reads the subquery into the outer cast; `Detached::aggregate` in
detach.rs refuses that tie, so the first error is returned.
Right: the answers of TRY_CAST.
"""
from harness import *

CASES = [
    "(SELECT COUNT(*) FROM u WHERE u.n = t.n AND CAST(t.s AS BIGINT) > 1) = 1",
    "(SELECT COUNT(*) FROM u WHERE u.n = t.n AND CAST(t.s AS BIGINT) IS NULL) = 0",
    "EXISTS (SELECT 1 FROM u WHERE u.k <> 'x' AND CAST(t.s AS BIGINT) = u.n GROUP BY u.k HAVING COUNT(*) > 0)",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for table in "tu":
            c.create(table, {"k": "string", "s": "string", "n": "long"})
            c.load(table, [{"__time": "2024-03-01", "k": k, "s": s, "n": n} for k, s, n in [("n", "7", 7), ("x", "z", 8)]])
        for case in CASES:
            query = f"SELECT s FROM t WHERE k = 'x' OR {case} ORDER BY s"
            need(c.rows(query.replace("CAST", "TRY_CAST")) == [["7"], ["z"]], "the control is wrong")
            status, reply = c.sql(query)
            promised(status == 200 and reply["rows"] == [["7"], ["z"]], f"{query} gave {reply.get('rows', reply)}")


run(main)
