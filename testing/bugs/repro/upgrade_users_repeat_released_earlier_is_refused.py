#!/usr/bin/env python3
"""In a cluster with users, the repeat of an append gets a 400 after `baton upgrade finish`, if the earlier release has released its events.

Promise: E4, a repeated `producer` and `sequence` "appends nothing and gets the same reply".
Cause: a receipt of that release names neither its user nor its events, so `seen_before_users` in log/src/builtin/node.rs
cannot tell a repeat from another user's append, whose events would be lost if it were taken for one.
Right: the repeat gets its first offsets.
"""
from _upgrade import *
from _durable import SMALL, count, events, offsets


def main():
    with OldCluster(V0_2, *SMALL, *HASTY, token="s3cret-s3cret-s3cret-s3cret-s3cret") as c:
        c.create("t", {"n": "long"}, source={"partitions": 1}, chunk="2s")
        body = "".join(json.dumps(row) + "\n" for row in events(0, 100)).encode()
        send = lambda: c.call("/v1/tables/t/events?partition=0&producer=p&sequence=1", body)
        first = need(until(lambda: (it := send())[0] == 200 and it), "the append failed")
        need(until(lambda: offsets(c).get("cut") == 100, 40), "the events were not handed off")
        time.sleep(8)
        need(send() == first, "the control's repeat, before the upgrade, got another reply")
        c.upgrade()
        other = until(lambda: (it := send()) != first and it[0] not in (0, 503) and it, 20, 0.5)
        promised(not other, f"the repeat of an append that got {first} gets {other}")


run(main)
