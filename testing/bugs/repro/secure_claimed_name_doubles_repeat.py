#!/usr/bin/env python3
"""The repeat of an append counts twice if the same admin's token comes with another name, or if a cluster without users gets it with a token.

Promise: E4 and docs/guides/log.md, "If the partition has seen that pair, it appends nothing"; only another user has other producers.
Cause: `append` in api/src/http/events.rs names the user by `Credential::name`, which is only claimed. `Authenticator::identify` checks it
neither beside the admin's token nor in a cluster without users.
Right: the repeat gets its first offsets, as in the control, which sends the same header.
"""
import base64
from _durable import *
from _secure import ADMIN


def main():
    basic = "Basic " + base64.b64encode(f"root:{ADMIN}".encode()).decode()
    for token, what in [(ADMIN, "the admin's token as a password"), (None, "a needless token")]:
        with Cluster(*SMALL, token=token) as c:
            c.create("t", {"n": "long"}, source={"partitions": 1})
            body = "".join(json.dumps(row) + "\n" for row in events(0, 100)).encode()
            for number, (target, key) in enumerate([("&producer=p&sequence=0", {}), ("", {"Idempotency-Key": "first"})], 1):
                send = lambda **headers: c.call(f"/v1/tables/t/events?partition=0{target}", body, headers={**key, **headers})
                first = need(until(lambda: (it := send())[0] == 200 and it), "the append failed")
                need(send() == first, "the control's repeat got another reply")
                again = send(Authorization=basic)
                need(until(lambda: count(c) == again[1].get("to")), f"the repeat got {again}")
                promised(again == first, f"after a repeat with {what} and {target or key}, {100 * number} events count as {count(c)}")


run(main)
