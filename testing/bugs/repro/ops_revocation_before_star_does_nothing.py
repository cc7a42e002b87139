#!/usr/bin/env python3
"""A revocation is confirmed but forgotten if the user has no grant on `*` yet, so a later grant on `*` opens that table.

Promise: AC5 (SECURITY.md): "After a revocation or a drop, a grant on `*` does not apply to that name until
`baton user revoke --inherit`." Revoking first is the only order in which the user never gets to see the table.
Cause: `User::revoke` in crates/catalog/src/user.rs leaves an entry without rights only if the user has a wildcard at that
moment. Otherwise it removes the entry, even one that an earlier revocation had left.
Right: the table stays closed in either order. A refusal of the revocation passes too, since the admin then knows.
"""
from harness import Cluster, need, now_ms, promised, run

ADMIN = "admin." + "a" * 64
STAR = ("grant", "*", "read")
REVOKE = ("revoke", "salaries")


def reads_after(c, user, steps):
    token = c.cli("user", "create", user).stdout.strip()
    for verb, *rest in steps:
        if c.cli("user", verb, user, *rest, check=verb == "grant").returncode != 0:
            return False
    status, reply = c.sql("SELECT * FROM salaries", token=token)
    need(status in (200, 400, 403), f"the query got {status} {reply}")
    return status == 200


def main():
    with Cluster("--threads", "2", "--memory", "2GiB", token=ADMIN) as c:
        c.create("salaries", {"team": "string"})
        c.load("salaries", [{"__time": now_ms(), "team": team} for team in "ab"])
        need(not reads_after(c, "ann", [STAR, REVOKE]), "the control, a revocation after the grant on *, did not hold")
        promised(not reads_after(c, "bob", [REVOKE, STAR]), "a table that was revoked before the grant on * can be read")
        filtered = ("grant", "salaries", "read", "--where", "team = 'a'")
        promised(not reads_after(c, "cy", [filtered, REVOKE, STAR]), "a user whose filtered grant was revoked reads all rows by *")


run(main)
