#!/usr/bin/env python3
"""A claimed time lost its microseconds, and beside `CAST(date AS TIMESTAMP)` its offset, so a tenant saw rows that its grant leaves out.

Promise: AC8 and AC22: a claim is a value. docs/reference/sql.md: a comparison with digits below a millisecond "is still exact".
Cause: crates/sql/src/definitions/claims.rs cut a time to milliseconds, and took any bare column of dates for a date.
Right: the claim shows the rows that the same text shows as a literal.
"""
import itertools

from _access_kit import ADMIN, KEY, SMALL, grant, new_user
from harness import Cluster, need, now_ms, promised, run

CONTROL = "2027-01-05T00:00:00Z"
TEXTS = CONTROL, "2027-01-05T00:00:00.000500Z", "2027-01-04T23:59:59.999999+00:00", "2027-01-05T00:00:00+02:00"
TIMES = "2027-01-04T00:00:00Z", "2027-01-04T23:59:59.999Z", CONTROL, "2027-01-05T00:00:00.001Z", "2027-01-06T00:00:00Z"
CONDITIONS = "{0} < {1}", "{0} <= {1}", "{0} = {1}", "{0} <> {1}", "{1} < {0}", "{1} <= {0}"


def main():
    with Cluster(*SMALL, token=ADMIN) as cluster:
        cluster.create("t", {"n": "long", "due": "date", "sent": "timestamp"})
        cluster.load("t", [{"__time": now_ms(), "n": -1}] + [{"__time": now_ms(), "n": n, "due": it[:10], "sent": it} for n, it in enumerate(TIMES)])
        new_user(cluster, "portal")

        def seen(condition, text):
            grant(cluster, "portal", "t", ["read"], condition)
            return cluster.rows("SELECT n FROM t ORDER BY 1", token=KEY.token("portal", "ann", since=text))

        for text, value, condition in itertools.product(TEXTS, ("sent", "due", "CAST(due AS TIMESTAMP)"), CONDITIONS):
            literal = condition.format(value, f"'{text}'")
            written, claimed = seen(literal, text), seen(condition.format(value, "CLAIM('since')"), text)
            (need if text == CONTROL else promised)(claimed == written, f"{literal} shows {written}, but with a claim {claimed}")


run(main)
