#!/usr/bin/env python3
"""A guarded cast still fails on the rows that its guard excludes, beside a subquery that is not correlated.

Promise: docs/reference/sql.md: "In `WHERE`, `HAVING` and `ON`, a condition guards those after it"; it excepts only correlated subqueries.
Cause, suspected: crates/sql/src/optimizer/guards.rs, `copy_into_operands`: a guard that has a subquery is lost in an outer join's ON, and the
optimizer may compute a cast that occurs twice before its guards.
Right: the answer of TRY_CAST.
"""
from harness import *

NUMBER = "CAST(a.s AS BIGINT)"
# The first is a control.
QUERIES = [
    f"SELECT a.s FROM a WHERE a.k = 'n' AND {NUMBER} IN (SELECT n FROM d)",
    f"SELECT a.s FROM d LEFT JOIN a ON a.n = d.n AND a.s NOT IN (SELECT s FROM d) AND {NUMBER} = a.n",
    f"SELECT a.s FROM a WHERE a.k = 'x' OR {NUMBER} NOT IN (SELECT n FROM d) OR CASE WHEN a.k = 'n' THEN {NUMBER} > 1 END",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for table in "ad":
            c.create(table, {"k": "string", "s": "string", "n": "long"})
        c.load("a", [{"__time": 0, "k": k, "s": s, "n": 1} for k, s in ["n1", "n2", "xz"]])
        c.load("d", [{"__time": 0, "s": "z", "n": 1}])
        for number, query in enumerate(QUERIES):
            right, (_, reply) = c.rows(query.replace("CAST", "TRY_CAST") + " ORDER BY 1"), c.sql(query + " ORDER BY 1")
            (promised if number else need)(reply.get("rows") == right, f"{query} gave {reply.get('rows', reply)}, not {right}")


run(main)
