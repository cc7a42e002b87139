#!/usr/bin/env python3
"""A computed column with `name ~ '^[[:alnum:]_]{3,30}$'` is accepted, and then rejects every event whose name is not all ASCII.

Promise: UP1: a table file of the last release goes on working. 0.4.0 stores these events. Now they are acknowledged, and end in
`sys.rejected` with "the regular expression is too large".
Cause: `with_unicode_classes` in crates/sql/src/rewrite/patterns.rs puts a pattern that it knows not to compile into a CASE for such
values, so the formula passes the check of the table's file and fails on the row.
Right: the event is stored. At the least, the table's file is refused.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, now_ms, promised, run, until


def stores_all(c, table, pattern):
    formula = f"CASE WHEN name ~ '{pattern}' THEN 'valid' ELSE 'other' END"
    columns = [{"name": "__time", "type": "timestamp"}, {"name": "name", "type": "string"}, {"name": "kind", "type": "string", "as": formula}]
    status, reply = c.call("/v1/tables", {"name": table, "columns": columns}, timeout=120)
    if status == 400 and "too large" in reply["message"]:
        return True, "the table is refused"
    need(status == 200, f"the table got {status} {reply}")
    c.append(table, [{"__time": now_ms(), "name": name} for name in ["anna", "José Luis"]])
    need(until(lambda: c.call(f"/v1/tables/{table}/offsets")[1]["0"]["saved"] == 2, 120), "the events were not saved")
    rows = c.rows(f"SELECT name FROM {table}")
    return len(rows) == 2, f"of two events, the table has {rows}: {c.rows('SELECT reason FROM sys.rejected')}"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(*stores_all(c, "unbounded", "^[[:alnum:]_]+$"))
        promised(*stores_all(c, "bounded", "^[[:alnum:]_]{3,30}$"))


run(main)
