#!/usr/bin/env python3
"""Three uses of parameters that 0.3.0 answered are refused: a string in a UNION below IN, a null that is cast to an array with sizes, and a number in a string
in `CASE ... ELSE ?` from JDBC with `prepareThreshold=-1`.

Promise: docs/reference/compatibility.md lists the driver, and these types of parameters.
Cause: the refusal of a quoted number in a UNION did not ask how its column is used. A typed null was not taken for a null. A statement that is described before its
string is known is promised text, and then gave numbers.
Right: the answers. This script sends the driver's messages itself.
"""
from _front import *

VARCHAR, NUMERICS = 1043, 1231


def ask(query, kind, value):
    link = Connection()
    reply = link.exchange((b"P", f"s\0{query}\0".encode() + struct.pack("!hi", 1, kind)), (b"D", b"Ss\0"), (b"S", b""))
    if b"E" not in reply:
        argument = struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value.encode()
        reply = link.exchange((b"B", b"\0s\0" + struct.pack("!hh", 0, 1) + argument + b"\0\0"), (b"E", b"\0\0\0\0\0"), (b"S", b""))
    return reply[b"E"] if b"E" in reply else reply[b"D"][6:].decode()


def main():
    with Cluster(*SMALL, "--pg-port", "5432") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2024-03-01", "n": n} for n in (7, 9, 100)])
        for query, kind, value, right in [
            ("SELECT SUM(n) FROM t WHERE n IN (SELECT 7 UNION SELECT $1)", VARCHAR, "9", "16"),
            ("SELECT SUM(n) FROM t WHERE n > ALL (SELECT 7 UNION ALL SELECT $1 UNION SELECT 8)", 0, "10", "100"),
            ("SELECT $1::numeric(10,2)[] IS NULL", 0, None, "t"),
            ("SELECT $1::numeric(10,2)[] IS NULL", NUMERICS, None, "t"),
            ("SELECT CAST($1 AS varchar(2)[]) IS NULL", 0, None, "t"),
            ("SELECT MAX(CASE WHEN n > 8 THEN n ELSE $1 END) FROM t", VARCHAR, "0", "100"),
            ("SELECT MAX(CASE WHEN n > 8 THEN n ELSE $1 END) FROM t", VARCHAR, "none", "none"),
            ("SELECT MAX(COALESCE(n, $1)) FROM t", VARCHAR, "0", "100"),
        ]:
            given = ask(query, kind, value)
            promised(given == right, f"{query} with {value!r} gave {given}, not {right}")


run(main)
