#!/usr/bin/env python3
"""In a cluster with users, an append by `curl -u :ADMIN_TOKEN` gets a 200 and is not stored, if another user had that producer before `upgrade finish`.

Promise: E4 and docs/guides/log.md, "Each user has producers of its own", and an earlier append "is recognised by its events. If they
differ ... it is refused".
Cause: `append` in api/src/http/events.rs names the user by `Credential::name`, and the admin's token is valid under any name.
`seen_before_users` in log/src/builtin/node.rs takes the empty name for a cluster without users, and compares nothing.
Right: the append is stored or refused, as in the control, which gives the name `admin`.
"""
import base64
from _upgrade import *
from _durable import SMALL, count, events
from _secure import ADMIN, user


def main():
    with OldCluster(V0_2, *SMALL, token=ADMIN) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        zeta = user(c, "zeta", "t", ["write"])

        def send(name, token, rows):
            login = {"Authorization": "Basic " + base64.b64encode(f"{name}:{token}".encode()).decode()}
            body = "".join(json.dumps(row) + "\n" for row in rows).encode()
            post = lambda: c.call("/v1/tables/t/events?partition=0&producer=collector&sequence=0", body, headers=login)
            return need(until(lambda: (it := post())[0] not in (0, 503) and it), "an append got no clear reply")

        need(send("zeta", zeta, events(0, 100))[0] == 200, "the first append failed")
        c.upgrade()
        need((got := send("admin", ADMIN, events(100, 7)))[0] == 400, f"the control got {got}")
        got = send("", ADMIN, events(100, 7))
        promised(got[0] != 200 or until(lambda: count(c) == 107, 10), f"7 new events got {got}, and {count(c, where='n >= 100')} of them are stored")


run(main)
