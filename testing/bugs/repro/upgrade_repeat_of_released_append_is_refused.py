#!/usr/bin/env python3
"""After `baton upgrade finish`, the repeat of an earlier append gets a 400 once its events have left the log, even without any users.

Promise: E4, a repeated `producer` and `sequence` "appends nothing and gets the same reply, even after a restart, for at least 131,072
appends". The error advises to send the events under another name, which counts them twice. `testing/audit/run --upgrade-from` an
earlier release repeats such an append without end.
Cause: `seen_before_users` in log/src/builtin/node.rs accepts a receipt from before the finish only if it finds the batch to compare.
It does so for the empty user of a cluster without tokens too, where there is no other user.
Right: the repeat gets its first offsets, at least where no other user can have made the append.
"""
from _upgrade import *
from _durable import SMALL, count, events, offsets


def main():
    with OldCluster(V0_2, *SMALL, *HASTY) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1}, chunk="2s")
        c.leave_unfinished()
        body = "".join(json.dumps(row) + "\n" for row in events(0, 100)).encode()
        send = lambda: c.call("/v1/tables/t/events?partition=0&producer=p&sequence=1", body)
        first = need(until(lambda: (it := send())[0] == 200 and it), "the append failed")
        need(until(lambda: offsets(c).get("cut") == 100, 40), "the events were not handed off")
        time.sleep(8)
        need(send() == first, "the control's repeat, before the finish, got another reply")
        c.upgrade()
        other = until(lambda: (it := send()) != first and it[0] not in (0, 503) and it, 20, 0.5)
        promised(not other, f"the repeat of an append that got {first} gets {other}")


run(main)
