#!/usr/bin/env python3
"""An update that moves a computed `__time` to another key of a `REGEXP_EXTRACT` does not wait for the log's events, which are then rejected.

Promise: C14; api.md: an update of the fields that `__time` is read or computed from first waits until the log's events have been saved.
Cause: `update` in api/src/http/tables.rs compares columns, JSON paths and positions, but no patterns.
Right: the update waits or gets 409, as it does in the control, which changes the position of a `SPLIT_PART`.
"""
import threading
from _durable import *


def attempt(c, name, before, after):
    """Returns the rows that count, of 100 that were acknowledged before the update was sent."""
    columns = lambda part: {"line": {"type": "string"}, "n": {"type": "long"}, "__time": {"type": "timestamp", "as": f"MILLIS_TO_TIMESTAMP(CAST({part} AS BIGINT))"}}
    table = c.create(name, columns(before), source={"partitions": 1})
    c.append(name, [{"line": f"ts={now_ms()}", "n": -1}])
    need(until(lambda: count(c, name) == 1), "the first event does not count")
    for ingester in c.role("ingester"):
        c.signal(ingester, signal.SIGKILL)
    c.append(name, [{"line": f"ts={now_ms()}", "n": n} for n in range(100)])
    changed, replies = columns(after), []
    table["columns"] = [{"name": it["name"], **changed[it["name"]]} for it in table["columns"]]
    update = threading.Thread(target=lambda: replies.append(c.call(f"/v1/tables/{name}", table, method="PUT")))
    update.start()
    update.join(5)
    for ingester in c.role("ingester"):
        c.restart(ingester)
    update.join()
    need(replies[0][0] in (200, 409), f"the update got {replies[0]}")
    need(until(lambda: offsets(c, name).get("saved") == 101, 60), "the events were not read")
    return count(c, name, "n >= 0")


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        rows = attempt(c, "control", *(f"SPLIT_PART(line, '=', {place})" for place in (2, 3)))
        need(rows == 100, f"the control has {rows} rows")
        rows = attempt(c, "t", *(f"REGEXP_EXTRACT(line, '{key}=([0-9]+)', 1)" for key in ("ts", "at")))
        promised(rows == 100, f"{rows} of 100 events that were acknowledged before the update count")


run(main)
