#!/usr/bin/env python3
"""A date with a negative offset is rejected, and a native `having` refuses to compare a dimension with a string or a date.

Promise: docs/reference/table-file.md: a time can be ISO 8601; docs/reference/compatibility.md lists the tests of `having`.
Causes: `is_easily_misread` in crates/types/src/time_text/mod.rs took such an offset for a clock's time, and crates/api/src/native/filter.rs
read the dimension as a number whatever the value was.
Right: the rows and the groups that 0.3.0 gives.
"""
from harness import *

TIMES = ["2024-03-05-05:00", "2024-03-05 -05:00", "2024-03-05T00-05:00"]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"s": "string", "due": "date"})
        c.load("t", [{"__time": "2024-03-01T00:00:00Z", "s": s, "due": due} for s, due in [("a", "2024-03-01"), ("b", "2024-03-02")]])
        for test, name, value, right in [("equalTo", "s", "a", "a"), ("greaterThan", "s", "a", "b"), ("lessThan", "due", "2024-03-02", "2024-03-01")]:
            having = {"type": test, "aggregation": name, "value": value}
            status, reply = c.call("/druid/v2", {"queryType": "groupBy", "dataSource": "t", "intervals": ["2024/2025"], "dimensions": [name], "having": having})
            promised(status == 200 and [it["event"][name] for it in reply] == [right], f"{having} gave {reply}")

        loaded = c.cli("load", "t", c.file("times.ndjson", "".join(json.dumps({"__time": it}) + "\n" for it in TIMES)), check=False)
        rows = c.rows("SELECT COUNT(*) FROM t WHERE __time = TIMESTAMP '2024-03-05 05:00:00'")
        promised(rows == [[len(TIMES)]], f"{rows} of {TIMES} are stored at 05:00: {loaded.stderr}")


run(main)
