"""`DATE_TRUNC('day', __time AT TIME ZONE 'Europe/Berlin') = '2026-02-01T00:00:00+01:00'` finds nothing, and `>=` starts an hour early.

node-postgres in Berlin sends a `Date` as that text, and leaves the session in UTC. PostgreSQL finds the day, with a literal and with a parameter.
Promise: docs/reference/sql.md, "Local times": a string that is compared with a local time "is read by the same clock".
Cause: a string with an offset stays an instant (`clock_reading` in crates/sql/src/typing/local_times.rs, and `time` in crates/api/src/postgres/arguments.rs),
so Berlin's clock meets UTC's 23:00.
Right: Berlin's day, or a refusal.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run

LOCAL = "__time AT TIME ZONE 'Europe/Berlin'"
MIDNIGHT = "2026-02-01T00:00:00.000+01:00"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": it} for it in ("2026-01-31T23:30:00+01:00", "2026-02-01T00:30:00+01:00")])
        for condition in (f"DATE_TRUNC('day', {LOCAL}) = %s", f"{LOCAL} >= %s", f"{LOCAL} BETWEEN %s AND '2027-01-01'", f"DATE_TRUNC('day', {LOCAL}) IN (%s, '2027-01-01')"):
            query = f"SELECT COUNT(*) FROM t WHERE {condition}"
            need(by_psycopg(query, "2026-02-01 00:00") == [(1,)], f"the control without an offset failed: {query}")
            # psycopg sends a string as node-postgres sends a Date: as text without a type.
            for form, given in [("literal", by_psycopg(query % f"'{MIDNIGHT}'")), ("parameter", by_psycopg(query, MIDNIGHT))]:
                promised(isinstance(given, str) or given == [(1,)], f"{query} with the {form} {MIDNIGHT} gave {given}, not 1")


run(main)
