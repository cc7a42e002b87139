#!/usr/bin/env python3
"""A midnight with an offset that is joined to a date by USING is read as an instant, so the join finds other rows than the same one with ON.

Promise: Q14 of PROMISES.md, and README, never silently wrong.
Cause: crates/sql/src/days.rs does not see the comparison that USING stands for.
Right: the rows of the control with ON, or a refusal.
"""
from _sql import *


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


run(main)
