#!/usr/bin/env python3
"""Until `baton upgrade finish`, a new broker refuses every grant with CLAIM() as "new in this release", although 0.4.0 has it.

Promise: docs/guides/upgrading.md: only new features are refused until step 4.
Cause: the check for functions that 0.4.0 lacks does not know `claim` and `any`, which only a grant's compiler reads.
Right: the grant that 0.4.0 has just accepted is accepted, as is the control without a claim.
"""
from _access_kit import ADMIN, KEY, SMALL, grant, new_user
from _upgrade import V0_4, OldCluster
from harness import need, now_ms, promised, run

CONDITIONS = "tenant = CLAIM('tenant')", "tenant = ANY(CLAIM('tenant'))"


def main():
    with OldCluster(V0_4, *SMALL, token=ADMIN) as c:
        c.create("t", {"tenant": "string"}, replicas=1)
        c.load("t", [{"__time": now_ms(), "tenant": tenant} for tenant in "ab"])
        new_user(c, "portal")
        for condition in CONDITIONS:
            grant(c, "portal", "t", ["read"], condition)
            need(c.rows("SELECT tenant FROM t", token=KEY.token("portal", "ann", tenant="a")) == [["a"]], "0.4.0 does not filter")
        c.upgrade(finish=False)
        grant(c, "portal", "t", ["read"], "LOWER(tenant) = 'a'")
        for condition in CONDITIONS:
            status, reply = c.call("/v1/users/portal/grants", {"table": "t", "rights": ["read"], "where": condition})
            promised(status == 200, f"a grant with {condition} got {status} {reply}")


run(main)
