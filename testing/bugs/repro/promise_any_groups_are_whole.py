#!/usr/bin/env python3
"""A large group-by with a limit and no order gives as many groups as it asks for, and each has all its rows.

This is a check, not one bug: it exits with 0 if SC1 of ../PROMISES.md held. Each group has a row in each of two loads. The sums are of
lengths, which a server remembers from one query to the next.
"""
import collections

from harness import *

GROUPS, START = 170_000, 1_761_350_400_000
WORDS = [None, "", "a", "é日🦀", "b" * 300]


def event(n):
    group = n % GROUPS
    return {"__time": START + n * 500, "id": None if group % 5_000 == 0 else f"{group * 7919 % GROUPS}", "word": WORDS[group % 5],
            "share": group % 3 / 2, "team": n % 11}


def main():
    with Cluster("--threads", "2", "--node-memory", "8MiB", token="t" * 40) as cluster:
        events = [event(n) for n in range(2 * GROUPS)]
        cluster.create("t", {"id": "string", "word": "string", "share": "double", "team": "long"})
        cluster.load("t", events[:GROUPS]), cluster.load("t", events[GROUPS:])
        ann = cluster.call("/v1/users", {"name": "ann"})[1]["token"]
        need(cluster.call("/v1/users/ann/grants", {"table": "t", "rights": ["read"], "where": "team <> 0"})[0] == 200, "no grant")
        for token, least_team in [(None, 0), (ann, 1)]:
            counts = collections.Counter((it["id"], it["word"], it["share"]) for it in events if least_team <= it["team"] < 10)
            for limit in [1, 10, 1_000]:
                sql = f"SELECT id, word, share, COUNT(*), SUM(LENGTH(word)) FROM t WHERE team < 10 GROUP BY 1, 2, 3 LIMIT {limit}"
                status, reply = cluster.sql(sql, token)
                need(status == 200, reply)
                keys = {tuple(row[:3]) for row in reply["rows"]}
                right = [[*key, counts[key], None if key[1] is None else counts[key] * len(key[1])] for key in keys]
                is_right = len(keys) == limit and sorted(reply["rows"], key=str) == sorted(right, key=str)
                promised(is_right, f"{sql} gave {reply['rows'][:10]}")
                promised(token or reply["stats"]["partitioned_bytes"] == 0, f"{sql} made all its groups")


run(main)
