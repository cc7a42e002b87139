#!/usr/bin/env python3
"""In a dense, sorted table, a sum of doubles tells a user with a row filter between which of its own values the hidden ones lie.

Promise: nothing in such a user's reply depends on a hidden row.

Cause: compaction cuts a dense day along the first sort column, at values that follow from all rows (server/src/compact.rs). Rows of
one file are added up together. A user who also has a writer's token chooses its own values, and so can search for those cuts.

Right: two tables that differ only in hidden rows give the same sum, once tuning has found the tenant column and the files
have been rewritten.
"""
from _secure import *


def main():
    with Cluster("--threads", "2", "--file-rows", "1000", token=ADMIN) as cluster:
        at, sums = (now_ms() // DAY - 10) * DAY, {}
        own = [f"{at},acme,b,1e16\n", f"{at},acme,y,1\n", f"{at},acme,z,1\n"]
        for letter in "am":
            table = f"hidden_{letter}"
            cluster.create(table, {"tenant": "string", "email": "string", "x": "double"}, sort_by=["email"])
            for load in range(12):
                hidden = [f"{at + n},rival,{letter}{n}-{load},1\n" for n in range(990)]
                cluster.cli("load", table, cluster.file("rows.csv", "__time,tenant,email,x\n" + "".join(hidden + own * (load == 0))))
            shards = f"SELECT COUNT(*) > 1 FROM sys.segments WHERE table_name = '{table}' AND origin = 'shard'"
            need(until(lambda: cluster.rows(shards) == [[True]], 60), "the files were not cut before the grant")
            token = user(cluster, table, table, ["read"], "tenant = 'acme'")
            sums[letter] = lambda table=table, token=token: cluster.sql(f"SELECT SUM(x) FROM {table}", token, cache=False)[1].get("rows")
        need(all(ask() for ask in sums.values()), "the row filter does not work at all")
        rewritten = "SELECT COUNT(*) FROM sys.tuning WHERE kind = 'tenant' AND coverage = 1"
        promised(until(lambda: cluster.rows(rewritten) == [[2]], 90, 0.5), "the files were not rewritten")
        got = lambda: [ask() for ask in sums.values()]
        promised(not until(lambda: got()[0] != got()[1], 40, 0.5), f"by the first letter of the hidden values, the sums are {got()}")


run(main)
