#!/usr/bin/env python3
"""A new user's appends get a 200 and are not stored, if a dropped user of that name had used the same producer.

Promise: E2 and docs/guides/log.md, "Each user has producers of its own"; P11, a new user of an old name inherits nothing from the old one.
The catalog's changes already refuse a key that was used "with another token".
Cause: `append` in api/src/http/events.rs gives the log only the user's name, and `AppendId::new` in log/src/builtin/receipts.rs hashes that.
Right: the events are stored, as those of the control's user are, or the append is refused.
"""
from _durable import *
from _secure import ADMIN, user


def main():
    with Cluster(*SMALL, token=ADMIN) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})

        def append_as_new(name, first, number):
            body = "".join(json.dumps(row) + "\n" for row in events(first, number)).encode()
            token = user(c, name, "t", ["write"])
            status, reply = c.call("/v1/tables/t/events?partition=0&producer=backfill&sequence=0", body, token=token)
            need(c.call(f"/v1/users/{name}", method="DELETE")[0] == 200, "the user could not be dropped")
            return status, reply

        need(append_as_new("loader", 0, 10)[0] == 200, "the first append failed")
        status, reply = append_as_new("loader", 100, 20)
        need(append_as_new("other", 200, 30)[0] == 200 and until(lambda: count(c, where="n >= 200") == 30), "the control's events do not count")
        stored = count(c, where="n BETWEEN 100 AND 199")
        promised(status != 200 or stored == 20, f"an append of 20 events got 200 {reply}, and {stored} of them count")


run(main)
