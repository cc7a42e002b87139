#!/usr/bin/env python3
"""In a sorted table, whether a query fails tells a user with a row filter between which of its own values the hidden ones lie.

Promise: SECURITY.md, "A row filter hides values". A user who may also write chooses its own values, and so can search for hidden ones.

Cause: a step of a scan took a fixed number of a file's rows, hidden or not. Two rows in one step are evaluated and priced together.

Right: the replies do not depend on where the hidden rows lie.
"""
from _secure import *

QUERIES = [
    "SELECT 1 / n FROM {} LIMIT 1",
    "SELECT SUM(n * 9223372036854775807 * 2) FROM {} WHERE 1 / n > 0",
]


def main():
    with Cluster("--threads", "4", token=ADMIN) as cluster:
        replies, at = {}, now_ms()
        for letter in "amz":
            table = f"hidden_{letter}"
            cluster.create(table, {"tenant": "string", "email": "string", "n": "long"}, sort_by=["email"])
            lines = [f"{at},acme,b,1\n", f"{at},acme,y,0\n", *(f"{at},rival,{letter}{i},1\n" for i in range(150_000))]
            cluster.cli("load", table, cluster.file("rows.csv", "__time,tenant,email,n\n" + "".join(lines)))
            token = user(cluster, table, table, ["read"], "tenant = 'acme'")
            need(cluster.sql(f"SELECT COUNT(*) FROM {table}", token)[1].get("rows") == [[2]], "the row filter does not work at all")
            for query in QUERIES:
                reply = cluster.sql(query.format(table), token)[1]
                replies.setdefault(query, {})[letter] = str(reply.get("rows") or reply.get("message"))
        for query, by_letter in replies.items():
            promised(len(set(by_letter.values())) == 1, f"by the first letter of the hidden values, {query} gets {by_letter}")


run(main)
