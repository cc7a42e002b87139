#!/usr/bin/env python3
"""Over PostgreSQL's protocol, `SET TIME ZONE '+02:00'` is two hours east of Greenwich. In PostgreSQL it is two hours west.

Promise: README, never silently wrong. docs/reference/sql.md: the query's zone is "PostgreSQL's `TimeZone`".
Cause: crates/api/src/postgres/settings.rs reads the setting as a function's `zone`, by ISO 8601. PostgreSQL reads one with a colon by POSIX.
Right: PostgreSQL 15's hour, or a refusal. It needs psycopg.
"""
from harness import *


def main():
    import psycopg

    def hour(statement="SELECT 1", **options):
        try:
            with psycopg.connect("host=127.0.0.1 user=anyone dbname=druid", autocommit=True, **options) as connection:
                connection.execute(statement)
                return connection.execute("SELECT EXTRACT(HOUR FROM MILLIS_TO_TIMESTAMP(0))").fetchone()[0]
        except psycopg.Error:
            return None

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--pg-port", "5432"):
        for zone, right in [("+02", 2), ("-08", 16), ("+00:00", 0), ("Europe/Athens", 2)]:
            need(hour(f"SET TIME ZONE '{zone}'") == right, f"the control {zone} is wrong")
        # The last is what JDBC sends for Java's GMT+02:00.
        for zone, right in [("+02:00", 22), ("-08:00", 8), ("GMT-02:00", 2)]:
            given = [hour(f"SET TIME ZONE '{zone}'"), hour(f"SELECT set_config('TimeZone', '{zone}', false)"), hour(options=f"-c TimeZone={zone}")]
            promised(set(given) <= {None, right}, f"in the zone {zone}, midnight in UTC is at the hours {given}, not {right}")


run(main)
