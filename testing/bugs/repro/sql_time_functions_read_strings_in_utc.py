#!/usr/bin/env python3
"""In a query with a time zone, a string that is given to a time function is read in UTC: `DATE_TRUNC('day', '2024-03-02')` is 1 March in New York.

Promise: docs/reference/sql.md: the query's zone "is used for times written without an offset and by every function below" (Q6).
A JSON parameter of /v1/sql can give a time only as a string.
Cause: crates/sql/src/functions/scalar.rs, `coerce_types`, lets DataFusion cast a string argument to a time, and that cast knows no zone.
Comparisons, CAST and TIMESTAMP literals are read in the query's zone. It holds for DATE_TRUNC, FLOOR, EXTRACT, TIME_FORMAT, TIME_SHIFT,
TIMESTAMPADD, TIMESTAMPDIFF, TIMESTAMP_TO_MILLIS and the origins of TIME_FLOOR and DATE_BIN.
Right: the same answer as with TIMESTAMP before the string, or a refusal.
"""
from harness import *

QUERIES = [
    "SELECT COUNT(*) FROM t WHERE __time >= DATE_TRUNC('day', {})",
    "SELECT COUNT(*) FROM t WHERE __time < TIMESTAMPADD(DAY, 1, {})",
    "SELECT COUNT(*) FROM t WHERE __time < TIME_SHIFT({}, 'P1D', 1)",
    "SELECT MAX(TIMESTAMPDIFF(HOUR, {}, __time)) FROM t",
    "SELECT MAX(TIME_FLOOR(__time, 'P2D', {})) FROM t",
    "SELECT EXTRACT(DAY FROM {})",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": f"2024-03-0{day}T{hour:02}:00:00Z", "n": 1} for day in range(1, 5) for hour in range(24)])
        for query in QUERIES:
            for zone, check in [("UTC", need), ("America/New_York", promised)]:
                right = c.rows(query.format("TIMESTAMP '2024-03-02'"), time_zone=zone)
                for text, parameters in [("'2024-03-02'", []), ("?", ["2024-03-02"])]:
                    status, reply = c.sql(query.format(text), parameters=parameters, time_zone=zone)
                    check(status == 400 or status == 200 and reply["rows"] == right, f"in {zone}, {query.format(text)} gave {reply.get('rows', reply)}, not {right}")


run(main)
