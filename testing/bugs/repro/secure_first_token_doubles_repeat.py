#!/usr/bin/env python3
"""An append that is repeated, with the very same headers, after the cluster has begun to ask for tokens counts twice.

Promise: E4 and docs/reference/api.md, a request "can be sent again after a 5xx or a broken connection, to any broker, also after restarts.
... send the same method, path, body, `Authorization` and key each time. It then takes effect once".
Cause: `Authenticator::identify` in api/src/access.rs names nobody while the broker is open, and `admin` once it has
`--admin-token-file`. The log keeps the receipts of the two apart (`plan` in log/src/builtin/node.rs). To secure a cluster without an outage,
producers get the token first and the brokers are then restarted with it, and that restart is what makes producers repeat.
Right: the repeat gets its first offsets, as after the control's restart without the flag.
"""
from _durable import *
from _secure import ADMIN


def main():
    with Cluster(*SMALL) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        body = "".join(json.dumps(row) + "\n" for row in events(0, 100)).encode()
        ways = {"a producer and a sequence": ("&producer=p&sequence=0", {}), "an Idempotency-Key": ("", {"Idempotency-Key": "2f1d0c6e-first-append"})}

        def send(query, headers):
            attempt = lambda: c.call(f"/v1/tables/t/events?partition=0{query}", body, token=ADMIN, headers=headers)
            return need(until(lambda: (it := attempt())[0] == 200 and it[1], 60), "an append failed")

        first = {name: send(*way) for name, way in ways.items()}
        broker = c.role("broker")[0]
        c.restart(broker)
        need({name: send(*way) for name, way in ways.items()} == first, "the control's repeats got other replies")
        broker["argv"] += ["--admin-token-file", c.file("admin.token", ADMIN)]
        c.restart(broker)
        c.token = ADMIN
        again = {name: send(*way) for name, way in ways.items()}
        need(call(c.url + "/v1/tables")[0] == 401, "the broker asks for no token")
        need(until(lambda: count(c) == max(it["to"] for it in again.values())), "the events do not count")
        for name in ways:
            promised(again[name] == first[name], f"the repeat of an append with {name} got {again[name]}, not {first[name]}; 200 events count as {count(c)}")


run(main)
