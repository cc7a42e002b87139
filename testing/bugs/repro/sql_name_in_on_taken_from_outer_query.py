#!/usr/bin/env python3
"""In a subquery's `ON`, a bare name that two of its tables share can be read from the outer query.

That happens if the `ON` is within brackets, if a table that is joined later has the name too, or if the name is ambiguous.
Promise: standard SQL, in which a name belongs to the nearest query that has it. 0.3.0 refused these queries.
Cause: crates/sql/src/input_names.rs, `qualify_select`, visits only the outermost joins, and knows only the columns of the whole `FROM`.
Right: the answer that `u.id` gives, or a refusal. An ambiguous name is refused.
"""
from harness import *

QUERY = "SELECT q.id FROM t q WHERE EXISTS (SELECT 1 FROM {}) ORDER BY 1"
JOINS = "u JOIN w USING (id) JOIN (SELECT 2 AS n) y ON {} = n"


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        for table in "tuw":
            c.create(table, {"id": "long"})
            c.load(table, [{"__time": DAY, "id": id} for id in (1, 2)])
        for joins in f"({JOINS}) CROSS JOIN (SELECT 1 AS one) p", f"{JOINS} JOIN t ON t.id = u.id":
            need(c.rows(QUERY.format(joins.format("u.id"))) == [[1], [2]], "the qualified name does not work")
            query = QUERY.format(joins.format("id"))
            status, reply = c.sql(query)
            promised(status == 400 or reply.get("rows") == [[1], [2]], f"{query} gave {reply.get('rows', reply)}, not both rows")
        query = QUERY.format("u JOIN w ON id = 2")
        promised(c.sql(query)[0] == 400, f"{query} was not refused")
        query = "SELECT COUNT(*) FROM u JOIN (SELECT 2 AS n) y ON id = n, (SELECT id FROM t)"
        promised((reply := c.sql(query)[1]).get("rows") == [[2]], f"{query} gave {reply}")


run(main)
