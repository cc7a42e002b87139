#!/usr/bin/env python3
"""A midnight with an offset that is joined to a date by USING is read as an instant, so the join finds other rows than the same one with ON.

Promise: Q14 of PROMISES.md, and README, never silently wrong.
Cause: crates/sql/src/days.rs does not see the comparison that USING stands for.
Right: the rows of the control with ON, or a refusal. `NATURAL`, set operations and tuples read it as that day too.
"""
from _sql import *

COUNTS = {
    "texts JOIN days USING (day)": 3,
    "(SELECT day FROM days) d NATURAL JOIN (SELECT day, n FROM texts) t": 3,
    "days JOIN (VALUES ('2024-01-31T00:00:00+09:00')) v(day) USING (day)": 1,
    "(SELECT day FROM days INTERSECT SELECT day FROM texts WHERE n = 1)": 1,
    "(SELECT day FROM texts WHERE n = 1 INTERSECT SELECT day FROM days)": 1,
    "(SELECT day FROM days EXCEPT SELECT day FROM texts WHERE n = 1)": 1,
    "(SELECT day FROM days UNION SELECT day FROM texts)": 2,
    "(SELECT day FROM days UNION SELECT day FROM texts WHERE n = 1 UNION SELECT day FROM texts WHERE n = 2)": 2,
    "texts WHERE (day, 1) IN (SELECT day, 1 FROM days)": 3,
    "days WHERE (1, day) IN (SELECT n, day FROM texts)": 1,
    # Beside times it is an instant.
    "(SELECT day::timestamp AS day FROM days) d JOIN texts USING (day)": 1,
    "(SELECT day::timestamp FROM days UNION SELECT day FROM texts)": 4,
}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("days", {"day": "date"})
        c.load("days", [{"__time": START, "day": day} for day in ("2024-01-31", "2024-02-01")])
        c.create("texts", {"day": "string", "n": "long"})
        texts = ["2024-01-31", "2024-01-31T00:00:00+09:00", "2024-01-31 00:00:00-08"]
        c.load("texts", [{"__time": START, "day": day, "n": n} for n, day in enumerate(texts)])
        query, wanted = "SELECT n, EXTRACT(DAY FROM d.day) FROM days d JOIN texts t {}", [[n, 31] for n in range(len(texts))]
        for zone in "UTC", "America/New_York":
            control(c, query.format("ON d.day = t.day"), wanted, time_zone=zone)
            right_or_refused(c, query.format("USING (day)"), wanted, time_zone=zone)
            for rows, count in COUNTS.items():
                right(c, f"SELECT COUNT(*) FROM {rows}", [[count]], time_zone=zone)


run(main)
