#!/usr/bin/env python3
"""An update that moves a computed `__time` to another member of a JSON column does not wait for the log's events, which are then rejected.

Promise: C14; api.md: an update of "the fields that `__time` is read or computed from first waits until all the events that are in the log at that
moment have been saved".
Cause: `update` in api/src/http/tables.rs compared the origins of the columns that the `as` reads. The path within such a column was not among them.
Right: the update waits or gets 409, as it does in the control, which changes the `from` of `__time`.
"""
import threading
from _durable import *


def attempt(c, name, definition):
    """Returns the rows that count, of 100 that were acknowledged before the update was sent."""
    c.create(name, **definition("ts"))
    c.append(name, [{"meta": {"ts": now_ms()}, "n": -1}])
    need(until(lambda: count(c, name) == 1), "the first event does not count")
    for ingester in c.role("ingester"):
        c.signal(ingester, signal.SIGKILL)
    c.append(name, [{"meta": {"ts": now_ms()}, "n": n} for n in range(100)])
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
    table = lambda columns: {"columns": {**columns, "n": {"type": "long"}}, "source": {"partitions": 1}}
    by_from = lambda field: table({"__time": {"type": "timestamp", "from": f"meta.{field}"}})
    time_in = lambda field: f"MILLIS_TO_TIMESTAMP(JSON_VALUE(meta, '$.{field}' RETURNING BIGINT))"
    by_as = lambda field: table({"meta": {"type": "json"}, "__time": {"type": "timestamp", "as": time_in(field)}})
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        need((rows := attempt(c, "control", by_from)) == 100, f"the control has {rows} rows")
        promised((rows := attempt(c, "t", by_as)) == 100, f"{rows} of 100 events that were acknowledged before the update count")


run(main)
