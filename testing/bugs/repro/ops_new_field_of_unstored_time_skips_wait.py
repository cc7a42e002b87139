#!/usr/bin/env python3
"""If `__time` is computed from a column that is not stored, a new field for it is accepted at once, and the unread events are rejected.

Promise: IN12 (docs/guides/ingesting.md): with unread events, a change of the field of `__time` waits, and is then refused.
Cause: `TableSpec::origins_of` in crates/types/src/shaping/mod.rs looks operands up by `Columns::find`, which knows only stored
columns, so `reads_elsewhere` sees no change. In a table with a key, those events cannot even be replayed.
Right: the update waits or is refused, as it is if that column is stored, and the acknowledged event counts.
"""
import json
import signal

from harness import Cluster, need, now_ms, promised, run, until


def rows_after_update(c, name, stored):
    columns = {
        "__time": {"type": "timestamp", "as": "MILLIS_TO_TIMESTAMP(seconds * 1000)"},
        "seconds": {"type": "long", "from": "ts", "stored": stored},
    }
    table = c.create(name, columns, source={"partitions": 1})
    for node in c.role("ingester"):
        c.signal(node, signal.SIGSTOP)
    c.append(name, [{"ts": now_ms() // 1000}])
    table["columns"][1]["from"] = "created_at"
    done = c.cli("table", "update", "-", stdin=json.dumps(table), check=False)
    for node in c.role("ingester"):
        c.signal(node, signal.SIGCONT)
    need(until(lambda: c.call(f"/v1/tables/{name}/offsets")[1]["0"]["saved"] == 1), "the event was not read")
    return c.rows(f"SELECT COUNT(*) FROM {name}")[0][0], done.returncode


def main():
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        need(rows_after_update(c, "control", True) == (1, 1), "the control, with a stored column, was not refused")
        rows, code = rows_after_update(c, "t", False)
        promised(rows == 1, f"the update exited with {code}, and the waiting event was rejected: {c.rows('SELECT reason FROM sys.rejected')}")


run(main)
