#!/usr/bin/env python3
"""After a restore, a new user's appends get a 200 and are not stored, if a user of its name came and went after the backup.

Promise: docs/guides/log.md, of producers, "a new user of the same name starts without any", and an acknowledged append counts.
Cause: `name_in_log` in api/src/access.rs tells users of one name apart by `Catalog::users_dropped`, which a restore takes back, while the
log keeps its receipts. `plan` in log/src/builtin/node.rs takes a receipt under a user's name for a repeat, whatever the events are.
Right: the new user's events count, as in the control without a restore, or its append is refused.
"""
from _durable import *
from _secure import ADMIN, user


def attempt(is_restored):
    """The status of the second user's append, and how many of its 30 events count."""
    with Cluster(*SMALL, token=ADMIN) as c:
        def send(token, rows):
            body = "".join(json.dumps(row) + "\n" for row in rows).encode()
            post = lambda: c.call("/v1/tables/t/events?partition=0&producer=p&sequence=1", body, token=token)[0]
            return until(lambda: (code := post()) in (200, 400, 409) and code)

        c.create("t", {"n": "long"}, source={"partitions": 1})
        back_up(c)
        need(send(user(c, "loader", "t", ["write"]), events(0, 100)) == 200, "the first append failed")
        need(c.call("/v1/users/loader", method="DELETE")[0] == 200, "the user could not be dropped")
        need(not is_restored or restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: count(c) == 100, 60), "the first user's events do not count")
        code = need(send(user(c, "loader", "t", ["write"]), events(100, 30)), "the second append got no verdict")
        c.append("t", events(-1, 1))
        need(until(lambda: count(c, where="n = -1") == 1), "a later event does not count")
        return code, count(c, where="n >= 100")


def main():
    need(attempt(False) == (200, 30), "the control's new user lost events")
    code, rows = attempt(True)
    promised(code != 200 or rows == 30, f"after a restore, a new user's append of 30 events got a 200, and {rows} of them count")


run(main)
