#!/usr/bin/env python3
"""Outside UTC, a date gets another TIME_BUCKET or DATE_BIN once its query also puts a time in a bucket.

Promise: docs/reference/sql.md, "A date is the same day in any zone" (Q14); README, never silently wrong. In New York, the bucket of July is then
the date 30 June, and beside an origin in winter, a Monday in summer counts for the week before.
Cause: `with_one_kind_of_bucket` in crates/sql/src/days.rs starts such a bucket where a time's starts, so that the two can be equal.
It is the rest of sql_time_bucket_moves_a_date.
Right: the answers in UTC, or refusals.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date"}, replicas=1)
        c.load("t", [{"__time": "2024-08-01T12:00:00Z", "d": "2024-07-01"}])
        for bucket in "TIME_BUCKET('1 month', d)", "DATE_BIN(INTERVAL '7 days', d, DATE '2024-01-01')":
            alone = f"SELECT CAST(CAST({bucket} AS DATE) AS VARCHAR) FROM t"
            query = alone + " WHERE TIME_BUCKET('1 hour', __time) > TIMESTAMP '2024-01-01'"
            control(c, query, [["2024-07-01"]])
            control(c, alone, [["2024-07-01"]], time_zone="America/New_York")
            right_or_refused(c, query, [["2024-07-01"]], time_zone="America/New_York")


run(main)
