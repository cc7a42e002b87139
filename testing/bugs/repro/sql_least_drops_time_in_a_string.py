#!/usr/bin/env python3
"""`__time < LEAST('2024-03-02', NOW())` and `__time >= GREATEST(?, NOW() - INTERVAL '10' YEAR)` silently ignore the string, and count all rows.

Promise: docs/reference/sql.md: "A string beside a time or a JSON value must spell one"; README, never silently wrong. A JSON parameter of
/v1/sql can give a time only as a string, so this is the usual way to clamp a user's window.
Cause: crates/sql/src/conversions.rs, the arm of `coalesce`, `greatest`, `least` and `nullif`, leaves a string beside a time as it is.
DataFusion then coerces the string to nanoseconds and leaves the time in milliseconds, and its fold of constants does not compare the
two. NULLIF never finds them equal. With the arguments the other way round, or beside a column, the query fails with "Assertion failed" or "Invalid comparison operation".
Right: the same rows as with TIMESTAMP before the string, or a refusal.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": f"2024-03-0{day}T12:00:00Z", "n": day} for day in range(1, 5)])
        for condition, right in [("__time < LEAST({}, NOW())", 1), ("__time >= GREATEST({}, NOW() - INTERVAL '100' YEAR)", 3), ("NULLIF({}, TIMESTAMP '2024-03-02') IS NULL", 4)]:
            query = f"SELECT COUNT(*) FROM t WHERE {condition}"
            need(c.rows(query.format("TIMESTAMP '2024-03-02'")) == [[right]], "it is wrong even with a TIMESTAMP")
            for text, parameters in [("'2024-03-02'", []), ("?", ["2024-03-02T00:00:00Z"])]:
                status, reply = c.sql(query.format(text), parameters=parameters)
                promised(status == 400 or status == 200 and reply["rows"] == [[right]], f"{condition.format(text)} counts {reply.get('rows', reply)}, not {right}")


run(main)
