#!/usr/bin/env python3
"""In a cluster with users, the repeat of an append gets a 400 after `baton upgrade finish`, if the earlier release has released its events.

Promise: N14, which takes the place of E4 across the stop of a cluster of 0.2 or 0.3.0.
Cause: a receipt of that release names neither its user nor its events, so `seen_before_users` in log/src/builtin/node.rs
cannot tell a repeat from another user's append, whose events would be lost if it were taken for one.
Right: the events count once. The repeat gets its first offsets, or is told that they count already.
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
        promised(not other or other[0] == 400 and "they count already" in other[1]["message"], f"the repeat of an append that got {first} gets {other}")
        promised(count(c) == 100, f"100 events count as {count(c)}")


run(main)
