"""A producer adds or misspells a field. No column takes it, and nothing says so.

Promise: docs/guides/ingesting.md: the status names such fields, with how often each came.
Cause: the decoders skipped them without a trace.
Right: the status has each of them with its count, however many names there are, and forgets one that has got a column.
"""
import json

from _connect_kit import SMALL
from harness import Cluster, now_ms, promised, run, until


def main():
    with Cluster(*SMALL) as c:
        def expect(table, is_right):
            def unread():
                return next(it["unread_fields"] for it in c.call("/v1/status")[1]["tables"] if it["name"] == table)

            promised(until(lambda: is_right(unread())), f"the status of {table} has {unread()}")

        columns = {"user_id": "long", "domain": {"type": "string", "from": "site.domain"}, "tags": "json", "helper": {"type": "long", "stored": False}}
        spec = c.create("t", columns, source={"partitions": 2})
        event = {"__time": now_ms(), "userId": 1, "prize": "9", "site": {"domain": "a", "page": [1, 2]}, "tags": {"a": 1}, "helper": 1}
        c.append("t", [event] * 100, partition=0)
        c.append("t", [dict(reversed(event.items())), {**event, "device": {"os": "x"}}], partition=1)
        expect("t", lambda it: it == {"prize": 102, "site.page": 102, "device": 1})
        promised('"prize" (102)' in c.cli("status").stdout, "`baton status` does not name the field")
        spec["columns"].append({"name": "prize", "type": "string"})
        c.cli("table", "update", "-", stdin=json.dumps(spec))
        expect("t", lambda it: it == {})
        c.append("t", [event])
        expect("t", lambda it: it == {"site.page": 1})

        c.create("names", {"n": "long"}, source={"partitions": 1})
        for batch in range(3):
            c.append("names", [{"__time": now_ms(), f"{batch}-{it}-{'x' * 200}": 1} for it in range(1000)])
            expect("names", lambda it, batch=batch: sum(it.values()) == 1000 * (batch + 1) and len(it) <= 22 and max(map(len, it)) <= 100)


run(main)
