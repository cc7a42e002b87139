#!/usr/bin/env python3
"""LOOKUP of a double in a table whose keys are longs of over 53 bits multiplies the query's rows, so its counts and sums are too high.

Promise: B1 and KY10: every event counts once, and LOOKUP is a function of one row.
Cause: LOOKUP becomes a left join, which compares both sides as doubles. Neighbouring keys are then equal.
Right: the one event counts once, or the query is refused.
"""
from _keys_kit import SMALL, create, has_saved
from harness import Cluster, need, now_ms, promised, run

LARGE = 2**60


def main():
    with Cluster(*SMALL) as c:
        create(c, "names", {"id": "long", "name": "string"}, key=["id"])
        c.append("names", [{"id": first + i, "name": "some"} for first in (0, LARGE) for i in range(50)])
        c.create("t", {"id": "double", "kind": "string"})
        c.append("t", [{"__time": now_ms(), "id": 0, "kind": "control"}, {"__time": now_ms(), "id": LARGE, "kind": "large"}])
        need(has_saved(c, "names", 100) and has_saved(c, "t", 2), "the rows were not saved")
        query = "SELECT LOOKUP(id, 'names'), COUNT(*) FROM t WHERE kind = '{}' GROUP BY 1"
        status, reply = c.sql(query.format("control"))
        need(status == 400 or status == 200 and sum(row[1] for row in reply["rows"]) == 1, f"the control got {status} {reply}")
        status, reply = c.sql(query.format("large"))
        need(status in (200, 400), f"the query got {status} {reply}")
        promised(status == 400 or sum(row[1] for row in reply["rows"]) == 1, f"one event gives {reply.get('rows')}")


run(main)
