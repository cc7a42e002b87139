#!/usr/bin/env python3
"""In `n = ANY(ARRAY[$1])`, a list that is bound to `$1` counts only with its first element, and an interval counts as null.

Promise: README, never silently wrong; Q12, "A parameter may stand wherever a literal may, and means the same there. A list is an array". PostgreSQL looks at
all the elements, and `= ANY(ARRAY[:ids])` is a usual way to pass a list from Python.
Cause: `Expander::list` in crates/api/src/postgres/arguments.rs copies the text within `ARRAY[...]` as it is, so its lists and intervals are not written out.
`expand` has put each list's first element, and a null for each interval, in the parameter's place.
Right: the answers of the controls, or refusals. It needs psycopg.
"""
import datetime
from harness import *

CASES = [  # The condition, its control, the parameter, and the right sum.
    ("n = ANY(ARRAY[%s])", "n = ANY(%s)", [1, 10, 100], 111),
    ("n <> ALL(ARRAY[%s])", "n <> ALL(%s)", [1, 10, 100], 1000),
    ("ended - __time = ANY(ARRAY[%s])", "ended - __time IN (%s)", datetime.timedelta(hours=1), 1111),
    ("n = ANY(ARRAY[%s::int8[]])", "n = ANY(%s)", [1, 10, 100], 111),
    ("n = ANY(ARRAY[COALESCE(NULL, 1000), %s])", "n = ANY(%s) OR n = 1000", [1, 10], 1011),
    ("n <> ALL(ARRAY[%s::int8[]])", "n <> ALL(%s::int8[])", [], 1111),
    ("n = ANY(ARRAY[%s, 10])", "n IN (%s, 10)", 1, 11),
    ("ended = ANY(ARRAY[__time + %s, __time])", "ended = __time + %s", datetime.timedelta(hours=1), 1111),
    ("n = ANY(ARRAY[%s]::int8[])", "n = ANY(%s)", [1, 10, 100], 111),
    ("n = ANY(ARRAY[CAST(%s AS int8[])])", "n = ANY(%s)", [1, 10, 100], 111),
]


def main():
    import psycopg

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--pg-port", "5432") as c:
        c.create("t", {"n": "long", "ended": "timestamp"}, replicas=1)
        c.load("t", [{"__time": "2024-03-01T10:00:00Z", "ended": "2024-03-01T11:00:00Z", "n": n} for n in (1, 10, 100, 1000)])
        with psycopg.connect("host=127.0.0.1 user=anyone dbname=druid", autocommit=True) as connection:

            def total(condition, value):
                try:
                    return connection.execute(f"SELECT SUM(n) FROM t WHERE {condition}", [value]).fetchone()[0]
                except psycopg.Error:
                    return "refused"

            for condition, control, value, right in CASES:
                need(total(control, value) == right, f"the control {control} is wrong")
                found = total(condition, value)
                promised(found in (right, "refused"), f"{condition} with {value} gives {found}, not {right}")


run(main)
