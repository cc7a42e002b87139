#!/usr/bin/env python3
"""In a cluster without users, the repeat of a released append from before `upgrade finish` still gets a 400 if the client sends a token.

Promise: E4, and docs/guides/log.md, which refuses such a repeat only "If the cluster has users".
Cause: `append` in api/src/http/events.rs takes the user from `Credential::name`, which nobody has verified in a cluster without users.
Any Authorization header, as a proxy or $BATON_TOKEN adds it, makes the append a user's.
Right: the repeat gets its first offsets, as in the control, which sends no token.
"""
from _upgrade import *
from _durable import SMALL, events, offsets


def main():
    with OldCluster(V0_2, *SMALL, *HASTY) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1}, chunk="2s")
        c.leave_unfinished()
        body = "".join(json.dumps(row) + "\n" for row in events(0, 100)).encode()
        send = lambda token: c.call(f"/v1/tables/t/events?partition=0&producer={token}&sequence=1", body, token)
        first = {token: need(until(lambda: (it := send(token))[0] == 200 and it), "an append failed") for token in (None, "unused")}
        need(until(lambda: offsets(c).get("cut") == 200, 40), "the events were not handed off")
        time.sleep(8)
        c.upgrade()
        other = until(lambda: (it := send("unused")) != first["unused"] and it[0] not in (0, 503) and it, 20, 0.5)
        need(send(None) == first[None], "the control's repeat got another reply")
        promised(not other, f"the repeat of an append that got {first['unused']} gets {other}")


run(main)
