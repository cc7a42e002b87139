#!/usr/bin/env python3
"""A quoted number still makes text of a UNION's numbers if its branch has a GROUP BY: the MAX of 9 and 100 is 9. So does a CASE in a CASE.

And a date that a UNION joins with a NULL shows as a time, which in Tokyo is on the day before.

Promise: docs/reference/sql.md, Types, "a `UNION` refuses such a literal beside numbers", and a date is shown as a date where "`CASE`, `COALESCE` ... or
their like pick it among dates"; README, never silently wrong.
Cause: `is_quoted` in sql/src/conversions.rs looks only at the branch's top projection, and not through an aggregate, a subquery or VALUES.
`read_quoted_numbers` takes an inner CASE of quoted numbers for text. `holds_dates` in sql/src/nested/dates.rs wants dates in every branch of a UNION.
Right: the answers of the controls, or refusals.
"""
from harness import *

FORMS = [
    "SELECT MAX(n) FROM (SELECT n, 1 AS c FROM t UNION ALL SELECT {0}, COUNT(*) FROM t GROUP BY 1) u",
    "SELECT MAX(n) FROM (SELECT n FROM t UNION ALL VALUES ({0})) u",
    "WITH z AS (SELECT {0} AS n) SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT n FROM z) u",
    "SELECT MAX(CASE WHEN n > 8 THEN n ELSE CASE WHEN n > 0 THEN {0} END END) FROM t",
    "SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT {0} FROM t GROUP BY ROLLUP(1)) u",
    "SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT MAX({0}) OVER () FROM t) u",
    "SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT (SELECT {0})) u",
    "SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT z FROM t JOIN (VALUES ({0}), (NULL)) v(z) ON TRUE) u",
    "SELECT MAX(n) FROM (SELECT NULL AS n UNION ALL SELECT {0} UNION ALL SELECT n FROM t) u",
    "SELECT MAX(n) FROM (SELECT n FROM t UNION ALL BY NAME SELECT {0} AS n) u",
    "SELECT MAX(n) FROM (VALUES (9), (100), ({0})) v(n)",
    "SELECT MAX(COALESCE(n, CASE WHEN n > 0 THEN {0} END)) FROM t",
    "SELECT MAX(GREATEST(n, COALESCE(NULL, {0}))) FROM t",
    "SELECT MAX(CASE WHEN n > 8 THEN n ELSE NULLIF({0}, NULL) END) FROM t",
    "SELECT MAX(CASE WHEN n > 8 THEN n ELSE (SELECT {0}) END) FROM t",
    "SELECT MAX(CASE WHEN n > 8 THEN n ELSE z END) FROM t, (SELECT {0} AS z) v",
    "SELECT MAX(COALESCE(n, z)) FROM t, (SELECT {0} AS z) v",
    "SELECT MAX(m) FROM (SELECT n, {0} AS z FROM t) o, LATERAL (SELECT COALESCE(o.n, o.z) AS m) l",
    "SELECT MAX(m) FROM (SELECT LEAD(n, 1, COALESCE(NULL, {0})) OVER (ORDER BY n) AS m FROM t) u",
    "SELECT MAX(x) FROM t CROSS JOIN UNNEST(ARRAY[n, {0}]) AS u(x)",
    "SELECT MAX(x) FROM (SELECT ARRAY[n, z] AS a FROM t, (SELECT {0} AS z) v) w CROSS JOIN UNNEST(a) AS u(x)",
    "SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT x FROM UNNEST(ARRAY[{0}]) AS u(x)) v",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "d": "date"})
        c.load("t", [{"__time": "2024-03-01", "n": n, "d": "2020-01-02"} for n in (7, 9, 100)])
        for form in FORMS:
            need(c.rows(form.format(0)) == [[100]], f"the control {form.format(0)} is wrong")
            status, reply = c.sql(query := form.format("'0'"))
            promised(status == 400 or reply["rows"] == [[100]], f"{query} gave {reply.get('rows')}")
        latest = lambda other: c.rows(f"SELECT MAX(d) FROM (SELECT d FROM t UNION ALL SELECT {other} FROM t) u", time_zone="Asia/Tokyo")
        need(latest("d") == [["2020-01-02"]], "the control of dates is wrong")
        for null in "NULL", "CAST(NULL AS DATE)", "(SELECT NULL)", "CASE WHEN n > 0 THEN d ELSE CAST(NULL AS DATE) END":
            promised(latest(null) == [["2020-01-02"]], f"a UNION of the date 2020-01-02 and {null} gave {latest(null)}")


run(main)
