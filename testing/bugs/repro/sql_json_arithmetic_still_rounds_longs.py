#!/usr/bin/env python3
"""Arithmetic with JSON_VALUE still rounds longs silently: `JSON_VALUE(j, '$.id') % 10` of 9007199254740993 is 2, and a long beside a product in a CASE loses its last digit.

Promise: README, never silently wrong. 0.3.0 answered the forms with a product exactly.
Cause: only the operators whose operand is a product itself were checked. A bare JSON_VALUE and a string beside a string became doubles without a
check, and so did the longs that met a product after a CASE, COALESCE, SUM or a subquery.
Right: the exact number, or a refusal.
"""
from _sql import *

ID = 2**53 + 1
BARE, PRODUCT = "JSON_VALUE(j, '$.id'{})", "COALESCE(JSON_VALUE(j, '$.k'{}), 0) * n"
CASES = [
    (f"SELECT {BARE} % 10 FROM t", ID % 10),
    (f"SELECT {BARE} + 0 FROM t", ID),
    (f"SELECT CASE WHEN n < 0 THEN {PRODUCT} ELSE id END FROM t", ID),
    (f"SELECT GREATEST({PRODUCT}, id) FROM t", ID),
    (f"SELECT COALESCE({PRODUCT}, 0) + id FROM t", ID + 6),
    (f"SELECT SUM({PRODUCT}) + MAX(id) FROM t", ID + 6),
    (f"SELECT id + later FROM (SELECT id, {PRODUCT} AS later FROM t)", ID + 6),
    (f"SELECT ABS({BARE}) FROM t", ID),
    (f"SELECT -{BARE} FROM t", -ID),
    (f"SELECT {BARE} / 1 FROM t", ID),
    (f"SELECT MAX(x) FROM (SELECT id AS x FROM t UNION ALL SELECT {PRODUCT} FROM t)", ID),
    ("SELECT JSON_VALUE(j, '$.k'{}) + id FROM t", ID + 2),
    ("SELECT JSON_VALUE(j, '$.third'{}) * n FROM t", ID),
    ("SELECT SUM(COALESCE(JSON_VALUE(j, '$.third'{}), 0) * 1) FROM t, (VALUES (1), (2), (3)) v(i)", ID),
]
ORDINARY = {
    "JSON_VALUE(j, '$.k') * n + 1": 7,
    "JSON_VALUE(j, '$.price') * n": 7.5,
    "JSON_VALUE(j, '$.yes') + 1": 2,
    "JSON_VALUE(j, '$.none') + 1": None,
    "JSON_VALUE(j, '$.huge') * 2 + n": 2e300,
    "JSON_VALUE(j, '$.k') / 1000000000000000000": 2e-18,
    "JSON_VALUE(j, '$.id') * 1.0": float(ID),
    "JSON_VALUE(j, '$.id' RETURNING DOUBLE) + n": float(ID) + 3,
    "ROUND(JSON_VALUE(j, '$.price') * n)": 8,
    "SUM(JSON_VALUE(j, '$.huge') * n)": 3e300,
    "'1e300' + '1.5'": 1e300,
}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "id": "long", "s": "string", "j": "json"})
        document = {"id": ID, "k": 2, "third": ID // 3, "price": 2.5, "yes": True, "huge": 1e300}
        c.load("t", [{"__time": "2024-03-01", "n": 3, "id": ID, "s": str(ID), "j": document}])
        for query, number in CASES:
            control(c, query.format(" RETURNING BIGINT"), [[number]])
            right_or_refused(c, query.format(""), [[number]])
        for value in "s + '0'", "ABS(s)", "s - JSON_VALUE(j, '$.k') + 2":
            right_or_refused(c, f"SELECT {value} FROM t", [[ID]])
        for value, number in ORDINARY.items():
            right(c, f"SELECT {value} FROM t", [[number]])


run(main)
