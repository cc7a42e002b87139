#!/usr/bin/env python3
"""In a subquery, an ambiguous name in the `ON` of a join with an alias is read from the outer query, where it should be refused.

Promise: standard SQL, in which a name belongs to the nearest query that has it.
Cause: crates/sql/src/input_names.rs, `qualify_joins`, does not enter brackets that have an alias.
Right: a refusal.
"""
from harness import *

QUERY = "SELECT q.id FROM t q WHERE EXISTS (SELECT 1 FROM (u JOIN w ON id = 2) g)"


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        for table in "tuw":
            c.create(table, {"id": "long"})
            c.load(table, [{"__time": DAY, "id": id} for id in (1, 2)])
        status, reply = c.sql(QUERY)
        promised(status == 400, f"{QUERY} gave {reply.get('rows', reply)}")


run(main)
