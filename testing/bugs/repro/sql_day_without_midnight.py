#!/usr/bin/env python3
"""Where a zone's clocks skip midnight, an interval of one day has rows of the next, and a date that the zone skipped becomes the next.

Promise: docs/reference/sql.md: the query's zone "is used for times written without an offset", "a day may have 23 or 25 hours", and
"a date is the same day in any zone". In Havana, Beirut, Cairo and Santiago, summer time begins at midnight.

Cause, as seen from outside: a date becomes an instant first, which is 01:00 on such a day, and the period is counted from that. So
'2012-10-21/P1D' ends at 01:00 on the 22nd, and that hour is in two days' reports. 'P1D/2012-10-21' lacks the first hour of the 20th.
Samoa had no 30 December 2011, so in its zone that date is the same instant as the 31st.

Right: a period is counted from the wall clock's time as it is written. Different dates stay different, or the query is refused.
"""
from _life import *


def main():
    with Cluster(*QUICK) as c:
        c.create("t", {"d": "date"})
        c.load("t", [{"__time": millis("2012-10-19T00:30:00") + i * HOUR, "d": f"2011-12-{30 + i % 2}"} for i in range(120)])
        within = lambda interval: c.rows(f"SELECT COUNT(*) FROM t WHERE TIME_IN_INTERVAL(__time, '{interval}')", time_zone="America/Sao_Paulo")[0][0]
        need((within("2012-10-20/2012-10-21"), within("2012-10-21/2012-10-22")) == (24, 23), "the days do not have 24 and 23 hours")
        for interval, hours in ("2012-10-21/P1D", 23), ("P1D/2012-10-21", 24), ("2012-10-21/P2D", 47):
            promised(within(interval) == hours, f"in Sao Paulo, {interval} has {within(interval)} hours for {hours}")
        status, reply = c.sql("SELECT d, COUNT(*) FROM t GROUP BY 1 ORDER BY 1", time_zone="Pacific/Apia")
        promised(status == 400 or reply.get("rows") == [["2011-12-30", 60], ["2011-12-31", 60]], f"in Samoa, two stored dates give {reply.get('rows', reply)}")


run(main)
