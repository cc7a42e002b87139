#!/usr/bin/env python3
"""`SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY id` sorts by `t.id`, and not by the `id` of its result.

Promise: standard SQL, in which a bare name in `ORDER BY` is first a column of the result. 0.3.0 sorted by that.
Cause: crates/sql/src/input_names.rs, `output_first`, does not see the columns of `w.*`, and so takes the merged column.
Right: the order of `ORDER BY w.id`.
"""
from harness import *

QUERY = "SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY {} NULLS LAST LIMIT 1"


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        for table, ids in ("t", [1, 2]), ("w", [2]):
            c.create(table, {"id": "long"})
            c.load(table, [{"__time": DAY, "id": id} for id in ids])
        right, rows = c.rows(QUERY.format("w.id")), c.rows(QUERY.format("id"))
        need(right[0][1] == 2, f"the qualified name gave {right}")
        promised(rows == right, f"{QUERY.format('id')} gave {rows}, not {right}")
        # Inside an expression the name is the merged column.
        for items in "w.*", "w.id":
            query = f"SELECT {items} FROM t LEFT JOIN w USING (id) ORDER BY id + 0 NULLS LAST LIMIT 1"
            promised((rows := c.rows(query))[0][-1] is None, f"{query} gave {rows}")


run(main)
