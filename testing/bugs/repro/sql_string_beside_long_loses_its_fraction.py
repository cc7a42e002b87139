#!/usr/bin/env python3
"""Arithmetic with a long silently cuts the fraction of a JSON number that has been through a function: 19.99 * 3 is 57. And nested CASEs around such arithmetic take very long to plan.

Promise: README, never silently wrong.
Cause: sql/src/conversions.rs read the string as a long without its fraction, unless it could be followed back to `JSON_VALUE`. Each such reading repeated the string.
Right: the number with its fraction, or a refusal. Whole numbers keep all their digits. A plain column's string is cut, as docs/reference/sql.md says.
"""
from _sql import *

PRICE, ID = "JSON_VALUE(j, '$.price')", 2**53 + 1
STRINGS = [f"COALESCE({PRICE}, s)", f"GREATEST({PRICE}, s)", f"TRIM({PRICE})", f"{PRICE} || ''", f"(SELECT MAX(TRIM({PRICE})) FROM t)", f"ARRAY[{PRICE}][1]"]
PLAIN = ["s", "(SELECT MAX(s) FROM t)", "tags[1]"]
FORMS = {"{} * n": 19.99 * 3, "n + {}": 22.99, "{} - 1": 18.99, "{} / 2": 9.995, "MOD({}, n)": 19.99 % 3}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "s": "string", "id": "string", "tags": "string[]", "j": "json"})
        c.load("t", [{"__time": "2024-03-01", "n": 3, "s": "19.99", "id": f"{ID}.0", "tags": ["19.99"], "j": {"price": 19.99, "k": 2}}])
        for string in STRINGS:
            control(c, f"SELECT ({string}) * 1.0 * n FROM t", [[19.99 * 3]])
            for form, number in FORMS.items():
                right_or_refused(c, f"SELECT {form.format(f'({string})')} FROM t", [[number]])
        for string in PLAIN:
            right(c, f"SELECT {string} * n, {string} + 1, {PRICE} FROM t WHERE {PRICE} > 1", [[57, 20, "19.99"]])
        right(c, f"SELECT '19.99' * n, '19.99' + 1, {PRICE} FROM t WHERE {PRICE} > 1", [[19.99 * 3, 20.99, "19.99"]])
        right_or_refused(c, f"SELECT COUNT(*) FROM t WHERE TRIM({PRICE}) * n > 58", [[1]])
        right_or_refused(c, f"SELECT p * n FROM (SELECT LOWER({PRICE}) AS p, n FROM t GROUP BY ROLLUP(1, 2)) WHERE n = 3", [[19.99 * 3]])
        right(c, "SELECT id + n, id % 10, ('x' || s) + 1 FROM t", [[ID + 3, ID % 10, None]])
        right(c, f"SELECT COALESCE({PRICE}, 0) * n + n FROM t", [[19.99 * 3 + 3]])
        for form in "CASE WHEN n > 0 THEN {} ELSE JSON_VALUE(j, '$.k') END + 1", "CASE WHEN n > 0 THEN {} ELSE JSON_VALUE(j, '$.k') END * 1 + 1":
            value = "JSON_VALUE(j, '$.k')"
            for _ in range(8):
                value = form.format(value)
            status, reply = c.sql(f"SELECT {value} FROM t")
            promised(reply.get("rows") == [[10]], f"eight levels of {form} got {status} {reply}")


run(main)
