#!/usr/bin/env python3
"""Two clients that the log takes for one user send different events under one key or producer, and the second's get a 200 and are dropped.

Promise: docs/reference/api.md, an append is answered "once all lines are durable".
Cause: `plan` in log/src/builtin/node.rs took any append whose name had a receipt for a repeat, whatever its events were.
Right: the second client's events count, or its append is refused. The first one's repeat gets its offsets.
"""
import base64
from _durable import *
from _secure import ADMIN


def main():
    for token in [ADMIN, None]:
        with Cluster(*SMALL, token=token) as c:
            c.create("t", {"n": "long"}, source={"partitions": 1})
            for target, key in [("", {"Idempotency-Key": "batch-1"}), ("&producer=p&sequence=0", {})]:
                def send(name, rows):
                    login = {"Authorization": "Basic " + base64.b64encode(f"{name}:{ADMIN}".encode()).decode()}
                    body = "".join(json.dumps(row) + "\n" for row in rows).encode()
                    post = lambda: c.call(f"/v1/tables/t/events?partition=0{target}", body, headers=key | login)
                    return need(until(lambda: (it := post())[0] in (200, 400, 409) and it), "an append got no verdict")

                own = events(100, 10)
                need((first := send("ann", own))[0] == 200, "the first append failed")
                for name, rows in [("bob", events(200, 10)), ("eve", events(300, 3))]:
                    got = send(name, rows)
                    promised(got[0] != 200 or got[1]["from"] >= first[1]["to"], f"other events with {target or key} got {got}, as had the first ones")
                promised(send("ann", own) == first, "the repeat of the first append got another reply")


run(main)
