#!/usr/bin/env python3
"""An update that gives `__time` a new `from` does not wait for the log's events, which are then rejected or stored at another field's time.

Promise: C14; api.md: an update of `time_field` "first waits until all the events that are in the log at that moment have been saved
under the old name", and table-file.md: `time_field` "does the same as a `from` on `__time` that names a top-level field".
Cause: `update` in api/src/http/tables.rs compares `field_of(TIME)`, which knows only `source.time_field`.
Right: the update waits or gets 409, as it does in the control, which changes `time_field`.
"""
import threading
from _durable import *


def attempt(c, name, definition):
    """Returns the rows that count, of 100 that were acknowledged before the update was sent."""
    c.create(name, **definition("ts"))
    c.append(name, [{"ts": now_ms(), "n": -1}])
    need(until(lambda: count(c, name) == 1), "the first event does not count")
    for ingester in c.role("ingester"):
        c.signal(ingester, signal.SIGKILL)
    c.append(name, [{"ts": now_ms(), "n": n} for n in range(100)])
    new, replies = definition("at"), []
    columns = [{"name": name, **column} for name, column in new["columns"].items()]
    update = threading.Thread(target=lambda: replies.append(c.call(f"/v1/tables/{name}", {**new, "name": name, "columns": columns}, method="PUT")))
    update.start()
    update.join(5)
    for ingester in c.role("ingester"):
        c.restart(ingester)
    update.join()
    need(replies[0][0] in (200, 409), f"the update got {replies[0]}")
    need(until(lambda: offsets(c, name).get("saved") == 101, 60), "the events were not read")
    return count(c, name, "n >= 0")


def main():
    by_field = lambda field: {"columns": {"__time": {"type": "timestamp"}, "n": {"type": "long"}}, "source": {"partitions": 1, "time_field": field}}
    by_from = lambda field: {"columns": {"__time": {"type": "timestamp", "from": field}, "n": {"type": "long"}}, "source": {"partitions": 1}}
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        need((rows := attempt(c, "control", by_field)) == 100, f"the control has {rows} rows")
        rows = attempt(c, "t", by_from)
        promised(rows == 100, f"{rows} of 100 events that were acknowledged before the update count, and {status_of(c).get('rejected')} were rejected")


run(main)
