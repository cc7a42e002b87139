#!/usr/bin/env python3
"""After a restore, an asynchronous query that had ended says `done`, but its result gets a 503, which asks the client to try again.

Promise: L2 and L3; docs/guides/long-queries.md: a result is kept for 24 hours.
Cause: the query's record is in the catalog, but its result is under `results/`, which the backup of docs/guides/catalog.md leaves out.
Right: the result, as in the control, which is a query from after the restore. Or the query has failed, or is unknown.
"""
from _durable import *


def finished_query(c):
    status, reply = c.call("/v1/queries", {"query": "SELECT COUNT(*) FROM t"})
    path = "/v1/queries/" + need(status == 202 and reply, f"a query got {status} {reply}")["id"]
    need(until(lambda: c.call(path)[1].get("state") == "done"), "a query did not end")
    need(c.call(f"{path}/result")[1].get("rows") == [[5]], "a query has no result")
    return path


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"n": "long"})
        c.load("t", events(0, 5))
        path = finished_query(c)
        back_up(c)
        need(restore(c).returncode == 0 and until(lambda: count(c) == 5, 60), "the restore failed")
        finished_query(c)
        is_settled = lambda: c.call(path)[1].get("state") != "done" or c.call(f"{path}/result")[0] != 503
        promised(until(is_settled, 5), f"the query says {c.call(path)[1]}, and its result gets {c.call(f'{path}/result')}")


run(main)
