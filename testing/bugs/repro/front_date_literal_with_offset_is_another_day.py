#!/usr/bin/env python3
"""A date that a driver writes into the query with an offset becomes the day before: `day = '2024-02-29 +00'::date` counts 28 February in New York.

Promise: docs/reference/sql.md: "A date is the same day in any zone". compatibility.md: a parameter "means what its literal means", and of a date's text
"only the day counts". JDBC with `preferQueryMode=simple` sends setDate(date, calendar) as ('2024-02-29 +00'), which PostgreSQL reads as that day.
Cause: only `Reader::time` in crates/api/src/postgres/arguments.rs drops what follows the day. A literal goes through `read_time` in
crates/types/src/time_text/mod.rs, which makes an instant of it, and a cast to a date rounds that down in the query's zone. So does a
parameter in brackets, whose cast `casts` in arguments.rs overlooks.
Right: the day that is written, as for the parameter, or a refusal.
"""
import psycopg
from _front import *


def main():
    with Cluster(*SMALL) as c:
        c.create("t", {"day": "date"}, replicas=1)
        c.load("t", [{"__time": TODAY, "day": f"2024-02-{day}"} for day in (28, 29)])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:
            link.execute("SET TIME ZONE 'America/New_York'")

            def days(operand, *parameters):
                try:
                    return [str(row[0]) for row in link.execute(f"SELECT day FROM t WHERE day = {operand}", parameters or None)]
                except psycopg.DatabaseError:
                    return None

            text, wanted = "2024-02-29 +00", ["2024-02-29"]
            need(days("('2024-02-29')::date") == wanted, "a date without an offset does not work")
            need(days("%s", text) == days("%s::date", text) == wanted, "the parameter does not work")
            for operand, *parameters in [(f"('{text}')::date",), (f"('{text}')",), ("(%s)::date", text)]:
                found = days(operand, *parameters)
                promised(found in (wanted, None), f"day = {operand} finds {found}, while {text} as a plain parameter finds {wanted}")
            for written in (text, "2024-02-29 00:00:00+09", "2024-02-29T00:00:00Z"):
                for form in ("'{}'", "DATE '{}'", "'{}'::text::date", "DATE('{}')", "ANY('{{\"{}\"}}')", "COALESCE('{}', day)"):
                    found = days(form.format(written))
                    promised(found == wanted, f"day = {form.format(written)} finds {found}")
            found = days("'2024-02-29 01:00:00+00'::date")
            promised(found in (wanted, None), f"a time with an offset, cast to a date, finds {found}")
            # For an instant, the offset still counts.
            for instant in ("DATE_TRUNC('day', '2024-03-01T00:00:00Z')", "FLOOR('2024-03-01T01:00:00Z' TO DAY)"):
                promised(days(instant) == wanted, f"day = {instant} finds {days(instant)}")
            mixed = f"SELECT SUM(CASE WHEN day = '{text}' THEN 1 END) FROM t WHERE TIMESTAMP '2024-02-28 19:00:00' = '{text}'"
            promised(link.execute(mixed).fetchone()[0] == 1, "one text beside a date and beside an instant is misread")
        c.cli("table", "delete", "t", "--where", "day <= '2024-02-28 +09'", "--yes")
        left = c.rows("SELECT day FROM t")
        promised(left == [wanted], f"a deletion up to 28 February left {left}")


run(main)
