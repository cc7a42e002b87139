#!/usr/bin/env python3
"""A user with a row filter is told by `?tuned_layout=true` which columns tuning has chosen from others' queries.

Promise: SECURITY.md, a user with a row filter gets "no row about the table in `sys`", where tuning's choices are.
Cause: the route asked only for any right on the table.
Right: it answers those who may load into the table or read all of it, and refuses a user with a row filter.
"""
from _secure import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", token=ADMIN) as c:
        c.create("t", {"tenant": "long"})
        status = lambda token, query="?tuned_layout=true": c.call(f"/v1/tables/t{query}", token=token)[0]
        for right in ("read", "write", "admin"):
            promised(status(user(c, f"may-{right}", "t", [right])) == 200, f"a user with the right to {right} is refused")
        tenant = user(c, "tenant", "t", ["read"], "tenant = 1")
        need(status(tenant, "") == 200, "the tenant is not shown the table's file")
        promised(status(tenant) == 403, f"a user with a row filter gets {status(tenant)} for the tuned layout")


run(main)
