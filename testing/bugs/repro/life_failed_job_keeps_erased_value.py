#!/usr/bin/env python3
"""A value on which a summary's expression failed outlives its erasure, in the jobs of `/v1/status` and in the coordinator's log.

Promise: D6; docs/guides/erasure.md, whose list "has every place where the value can be", and has neither.
Cause: the error of a cast quotes the value. `perform` in coordinator/src/jobs.rs keeps it among the latest jobs, until others push it out,
and `note_outcome` logs it.
Right: neither has the value once the erasure is done, as in the control, whose summary has TRY_CAST.
"""
from _life import *


def attempt(c, table, cast):
    """Gives the places that have the erased value."""
    value = f"ann.{table}@example.com"
    c.create(table, {"id": "string"}, summaries=[{"by": ["id"], "aggregates": [f"SUM({cast}(id AS BIGINT))"]}], keep={"raw": "2d"})
    c.load(table, [{"__time": TODAY - 5 * DAY + n, "id": value if n == 3 else "1"} for n in range(100)])
    need(until(lambda: status(c, table)["problem"] or origins(c, table) == {"rollup"}, 60), "no roll-up was tried")
    need(delete(c, table, where=f"id = '{value}'")[0] == 200, "the deletion failed")
    rolled_up(c, table)
    places = {name: open(f"{c.dir}/c/logs/{name}").read() for name in os.listdir(f"{c.dir}/c/logs")}
    places["/v1/status"] = json.dumps(c.call("/v1/status")[1])
    return [name for name, text in places.items() if value in text]


def main():
    with Cluster(*QUICK) as c:
        need(not (left := attempt(c, "control", "TRY_CAST")), f"the control has the value in {left}")
        left = attempt(c, "t", "CAST")
        promised(not left, f"the erasure is done, and the value is still in {left}")


run(main)
