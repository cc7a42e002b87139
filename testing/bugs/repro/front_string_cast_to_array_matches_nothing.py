#!/usr/bin/env python3
"""`country = ANY(?::text[])` with JDBC's setString("{DE,FR}") matches no row, and `<> ALL` matches every row.

Promise: README, never silently wrong; Q12, a parameter "means the same" as its literal, and `'{DE,FR}'::text[]` is an array of two. PostgreSQL finds the rows.
This is a usual way to pass a list by JDBC, which declares the parameter as `varchar`. This script sends the driver's messages itself.
Cause: `Expander::list` in crates/api/src/postgres/arguments.rs takes a parameter that is no array for the list's one element, and turns the cast to `text[]`
into one to `text`. So the query becomes `country IN ('{DE,FR}'::text)`.
Right: the answers of the literal, or refusals.
"""
from _front import *

VARCHAR, LIST = 1043, "{DE,FR}"


def main():
    with Cluster(*SMALL, "--pg-port", "5432") as c:
        c.create("t", {"country": "string"}, replicas=1)
        c.load("t", [{"__time": TODAY, "country": country} for country in ("DE", "FR", "US")])

        def count(condition):
            has_parameter = "$1" in condition
            types = struct.pack("!hi", 1, VARCHAR) if has_parameter else b"\0\0"
            values = struct.pack("!hi", 1, len(LIST)) + LIST.encode() if has_parameter else b"\0\0"
            parse = f"\0SELECT COUNT(*) FROM t WHERE {condition}\0".encode() + types
            reply = Connection().exchange((b"P", parse), (b"B", b"\0\0\0\0" + values + b"\0\0"), (b"E", b"\0\0\0\0\0"), (b"S", b""))
            return "refused" if b"E" in reply else int(reply[b"D"][6:])

        for condition, right in ("country = ANY($1::text[])", 2), ("country <> ALL($1::text[])", 1), ("country = ANY($1::varchar[])", 2):
            need(count(condition.replace("$1", f"'{LIST}'")) == right, f"the control of {condition} is wrong")
            found = count(condition)
            promised(found in (right, "refused"), f"{condition} with the string {LIST} counts {found} rows, not {right}")


run(main)
