"""`__time >= $1 AT TIME ZONE 'Asia/Tokyo'` with a time that has no zone is 18 hours off, unlike its literal and PostgreSQL.

Promise: docs/reference/compatibility.md: parameters "may also be ... `timestamp` ..., and mean what their literals mean". sql.md advises this
very bound, though it also says that parameters are instants.
Cause: the operand of `AT TIME ZONE` is a local time only if `TIMESTAMP` is written in it. The parameter's declared type does not count.
Right: the literal's count, in any zone of the session, as text and in binary.
"""
from _drivers_kit import *


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {})
        c.load("t", [{"__time": f"2026-01-0{day}T{hour:02}:00:00Z"} for day in (4, 5) for hour in range(24)])
        query, midnight = "SELECT COUNT(*) FROM t WHERE __time >= {} AT TIME ZONE 'Asia/Tokyo'", datetime.datetime(2026, 1, 5)
        need(by_psycopg(query.format("TIMESTAMP '2026-01-05'")) == [(33,)], "the literal is wrong")
        for zone in "UTC", "America/New_York":
            with session() as it:
                it.execute(f"SET TIME ZONE '{zone}'")
                for mark in "%t", "%b":
                    rows = it.execute(query.format(mark), [midnight]).fetchall()
                    promised(rows == [(33,)], f"in {zone}, the parameter gives {rows}, and its literal 33")


run(main)
