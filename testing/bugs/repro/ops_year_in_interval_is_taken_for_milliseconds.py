#!/usr/bin/env python3
"""A deletion takes a year or a compact date in its interval for epoch milliseconds, and so deletes all earlier history, or nothing.

Promise: RQ2 and ER1 (docs/reference/api.md): "Times are RFC 3339 in UTC", and a deletion removes the rows of its interval.
`2026-01` and other shortened times get a 400.
Cause: `interval` in crates/api/src/http/message.rs takes any whole number for milliseconds. So `2026`,
`20260101` and epoch seconds all lie in January 1970. Events with such numbers are rejected as easily misread.
Right: such an interval is refused, or is read as ISO 8601 has it.
"""
from harness import Cluster, need, promised, run

TIMES = ["2024-05-01T00:00:00Z", "2025-05-01T00:00:00Z", "2026-05-01T00:00:00Z"]


def years_left(c, name, interval):
    """None if the deletion is refused."""
    c.create(name, {"n": "long"})
    c.load(name, [{"__time": time, "n": 1} for time in TIMES])
    status, reply = c.call(f"/v1/tables/{name}/delete", {"interval": interval})
    need(status in (200, 400), f"the deletion got {status} {reply}")
    return [year for year, in c.rows(f"SELECT EXTRACT(YEAR FROM __time) FROM {name} ORDER BY 1")] if status == 200 else None


def main():
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        need(years_left(c, "control", "2026-01-01/2026-07-01") == [2024, 2025], "the control deleted other rows")
        for number, interval in enumerate(["2026/2026-07-01", "20260101/20260701", "2026/2027"]):
            left = years_left(c, f"t{number}", interval)
            promised(left in (None, [2024, 2025]), f"of rows in 2024, 2025 and 2026, the deletion of {interval} left {left}")


run(main)
