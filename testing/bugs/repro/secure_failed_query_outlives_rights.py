#!/usr/bin/env python3
"""A user whose right has been revoked can still fetch the table's values, from the error of an asynchronous query.

Promise: SECURITY.md, "A user who ... has lost a right. A result is given to the token that asked for it, while its rights are unchanged" (P8, P14).
Cause: crates/api/src/http/long_queries.rs: `show` has no check of the rights, and `result` returns a failure before its check. An error quotes the value that it met.
Right: after a change of rights, a failed query's message is withheld as a result is.
"""
from _secure import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", token=ADMIN) as cluster:
        cluster.create("t", {"email": "string"}, replicas=1)
        cluster.load("t", [{"__time": now_ms(), "email": "ann@example.org"}])
        token = user(cluster, "leaver", "t", ["read"])
        start = lambda query: "/v1/queries/" + cluster.call("/v1/queries", {"query": query}, token)[1]["id"]
        sound, failing = start("SELECT email FROM t"), start("SELECT CAST(email AS BIGINT) FROM t")
        states = lambda: [cluster.call(path)[1]["state"] for path in (sound, failing)]
        need(until(lambda: states() == ["done", "failed"]), f"the queries are {states()}")
        need(cluster.call("/v1/users/leaver/grants", {"table": "t", "rights": []})[0] == 200, "the revocation failed")
        need(cluster.call(f"{sound}/result", token=token)[0] in (403, 404), "the control, a sound query's result, is still given")
        for path in (failing, f"{failing}/result"):
            status, reply = cluster.call(path, token=token)
            promised("ann@" not in str(reply), f"after the revocation, the user gets {status} {reply}")


run(main)
