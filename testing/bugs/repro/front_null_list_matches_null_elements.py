#!/usr/bin/env python3
"""`tags && $1` and `tags @> $1` with a null for the list match the rows whose array has a null element, where PostgreSQL matches none.

Promise: docs/reference/arrays-and-json.md: PostgreSQL's operators of arrays "work, but treat two nulls as equal". Their operands are arrays, so
this null is no element. With `NULL::text[]` no row matches, and compatibility.md says that "A null keeps its type".
Cause: `Argument::read` in crates/api/src/postgres/arguments.rs makes a null array a scalar null, and the operators become ARRAY_OVERLAP and
ARRAY_CONTAINS, for which a scalar is an array of one. An untyped NULL beside an operator goes the same way.
Right: no row, or a refusal.
"""
import psycopg
from _front import *


def main():
    with Cluster(*SMALL) as c:
        c.create("t", {"tags": "string[]"}, replicas=1)
        c.load("t", [{"__time": TODAY, "tags": tags} for tags in (["a"], ["b", None], [])])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:

            def matches(condition, *parameters):
                try:
                    return link.execute(f"SELECT COUNT(*) FROM t WHERE {condition}", parameters or None).fetchone()[0]
                except psycopg.DatabaseError:
                    return None

            for operator in ("&&", "@>"):
                need(matches(f"tags {operator} %s", ["a"]) == 1 and matches(f"tags {operator} NULL::text[]") == 0, "the operator does not work")
                for operand, *parameters in [("%s", None), ("%s::text[]", None), ("NULL",), ("(NULL)",)]:
                    found = matches(f"tags {operator} {operand}", *parameters)
                    promised(found in (0, None), f"tags {operator} {operand} with a null matches {found} row, not 0")
        link = Connection()
        for condition in ("tags && $1", "$1 <@ tags", "ARRAY_OVERLAP(tags, $1)", "ARRAY_CONTAINS(tags, $1)", "NOT tags[1] = ANY($1)"):
            # As JDBC's setNull declares it: a text[].
            parse = f"\0SELECT 1 FROM t WHERE {condition}\0".encode() + struct.pack("!hi", 1, 1009)
            reply = link.exchange((b"P", parse), (b"B", b"\0\0" + struct.pack("!hhih", 0, 1, -1, 0)), (b"E", bytes(5)), (b"S", b""))
            promised(reply.get(b"C") == b"SELECT 0\0", f"{condition} with a null text[] gets {reply.get(b'C') or reply.get(b'E')}")


run(main)
