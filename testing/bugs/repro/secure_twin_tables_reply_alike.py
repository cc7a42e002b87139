#!/usr/bin/env python3
"""Generated queries on two tables that differ only in hidden values must get replies that differ only in id, version and time.

It does so for a tenant column, whose tenant has whole blocks, and for a row filter on another column. The tables have summaries,
indexes and a tail, and queries are repeated, so that the cache answers some. One thread reads each query's files in their order.
"""

import itertools
import json
import pathlib
import random
import sys

from _secure import ADMIN, user
from harness import Cluster, need, promised, run, until

sys.path.append(str(pathlib.Path(__file__).resolve().parents[3] / "scripts"))

from queries import aggregates

QUERIES, OWN_ROWS, HIDDEN_ROWS, TAIL_ROWS = 400, 20_000, 20_000, 200
SUMMARIES = [it | {"by": ["tenant", *it.get("by", [])]} for it in aggregates.SUMMARIES if "aggregates" in it and "STDDEV" not in str(it)]
LAYOUTS = {"tenant": {"tenant": "tenant", "sort_by": ["country"]}, "other": {"sort_by": ["path"]}}


def rows(seed, count, tenants):
    """Prices are thirds, so that the order in which they are added shows in their sums."""
    draw = random.Random(seed)
    events = aggregates.events(draw, itertools.count(), count)
    return [it | {"tenant": draw.choice(tenants), "token": it["token"][:20], "price": it["price"] and it["price"] / 3} for it in events]


def disguised(hidden, seed):
    """Other values at the same times, among them extreme ones."""
    others = [it | {"__time": old["__time"]} for it, old in zip(rows(seed, len(hidden), "aaabyz"), hidden, strict=True)]
    others[0] |= {"path": "/p/" + "long" * 5_000, "status": -(2**62), "country": "only here", "price": 1e300}
    return others


def main():
    own, hidden = rows(1, OWN_ROWS, "m"), rows(2, HIDDEN_ROWS, "abzzz")
    worlds = {"one": hidden, "two": disguised(hidden, 3)}
    settings = ["--servers", "1", "--ingesters", "1", "--threads", "1", "--summary-rows", "300", "--backfill-cpu-percent", "100"]
    with Cluster(*settings, token=ADMIN) as cluster:
        for kind, layout in LAYOUTS.items():
            tokens = {}
            for world, others in worlds.items():
                table, columns = f"{kind}_{world}", {"tenant": "string", **aggregates.COLUMNS}
                # A summary's sums of doubles are made from all rows together, which SECURITY.md lists as an exception.
                summaries = [it | {"aggregates": [one for one in it["aggregates"] if one != "SUM(price)"]} for it in SUMMARIES]
                cluster.create(table, columns, summaries=summaries, indexes=["path", "user_id"], tuning="off", replicas=1, **layout)
                cluster.load(table, own[:-TAIL_ROWS] + others[:-TAIL_ROWS])
                need(until(lambda: cluster.call("/v1/status")[1]["settled"], 120, 0.5), "the cluster did not settle")
                cluster.append(table, own[-TAIL_ROWS:] + others[-TAIL_ROWS:])
                count = f"SELECT COUNT(*) FROM {table}"
                need(until(lambda count=count: cluster.rows(count) == [[OWN_ROWS + HIDDEN_ROWS]], 60), "the appended rows did not come")
                tokens[table] = user(cluster, table, table, ["read"], "tenant = 'm'")

            queries, answered = aggregates.Queries(random.Random(4), type("Table", (), {"name": "TWIN"})), 0
            # Each load gives its rows other random draws.
            for query in itertools.islice((it for it in queries.some(2 * QUERIES) if "__draw" not in it.ours), QUERIES):
                replies = []
                for table, token in tokens.items():
                    status, reply = cluster.sql(query.ours.replace("TWIN", table), token, **query.options)
                    need(status, f"no reply: {reply}")
                    reply.pop("query_id", None)
                    reply["as_of"] = reply.get("as_of", {}) | {"version": None, "now": None}
                    replies.append(f"{status} {json.dumps(reply)}".replace(table, "TWIN"))
                at = next((i for i, pair in enumerate(zip(*replies, strict=False)) if pair[0] != pair[1]), 0)
                promised(replies[0] == replies[1], f"{[it[max(0, at - 40) : at + 30] for it in replies]} in {kind} for {query.ours}")
                answered += status == 200
            need(answered > 0.9 * QUERIES, f"only {answered} queries were answered")


run(main)
