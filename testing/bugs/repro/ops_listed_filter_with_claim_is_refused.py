#!/usr/bin/env python3
"""After a column is renamed, `baton user list` shows a row filter that negates a claim in a form that a grant refuses.

Promise: SECURITY.md: the list shows each user's grants. A filter that it shows can be granted again.
Cause: crates/types/src/scan/text.rs writes each negation as `IS NOT TRUE`, which cannot stand around a claim.
Right: the listed text is accepted, and shows the same rows.
"""
from _access_kit import ADMIN, KEY, SMALL, grant, new_user
from _life import update
from harness import Cluster, need, now_ms, promised, run

CONDITIONS = ["a <> ALL(CLAIM('sub'))", "a <> CLAIM('sub')", "a >= CLAIM('sub')", "NOT (a = CLAIM('sub') OR a < 'b')"]


def main():
    with Cluster(*SMALL, token=ADMIN) as c:
        table = c.create("t", {"a": "string"})
        c.load("t", [{"__time": now_ms(), "a": value} for value in ["ann", "bob", "cy", None]])
        for number, condition in enumerate(CONDITIONS):
            new_user(c, f"user{number}")
            grant(c, f"user{number}", "t", ["read"], condition)
        table["columns"][1].update(name="b", was="a")
        update(c, table)
        for user in c.call("/v1/users")[1]:
            name, listed = user["name"], user["grants"][0]["where"]
            before = need(c.rows("SELECT b FROM t ORDER BY b", token=KEY.token(name, "bob")), "the filter shows no row")
            status, reply = c.call(f"/v1/users/{name}/grants", {"table": "t", "rights": ["read"], "where": listed})
            promised(status == 200, f"the listed {listed} got {reply}")
            promised(c.rows("SELECT b FROM t ORDER BY b", token=KEY.token(name, "bob")) == before, f"{listed} shows other rows")


run(main)
