#!/usr/bin/env python3
"""After a restore, a user's repeated append counts twice if some other user was dropped after the backup and before that user was created.

Promise: E4, docs/guides/log.md, "If the partition has seen that pair, it appends nothing and returns the same offsets", and "The log goes on
telling users apart if a backup from before the finish is restored". docs/guides/catalog.md: after a restore events "count once".
Cause: `name_in_log` in api/src/access.rs adds `User::generation`, which is the number of all users that had been dropped. A catalog that is
restored to an earlier format counts no drop, so the very same changes give another number. So does leaving out a user that came and went.
Right: the repeat gets its first offsets, or is refused.
"""
from _upgrade import *
from _durable import SMALL, back_up, count, events, restore
from _secure import ADMIN, user


def attempt(is_backup_older, has_guest, repeats_guest):
    with OldCluster(V0_2, *SMALL, token=ADMIN) as c:
        def change_users(with_guest):
            if with_guest:
                user(c, "guest", "t", ["read"])
                need(c.call("/v1/users/guest", method="DELETE")[0] == 200, "the guest could not be dropped")
            return user(c, "loader", "t", ["write"])

        c.create("t", {"n": "long"}, source={"partitions": 1})
        (c.leave_unfinished if is_backup_older else c.upgrade)()
        back_up(c)
        c.upgrade()
        body = "".join(json.dumps(row) + "\n" for row in events(0, 100)).encode()
        send = lambda token: c.call("/v1/tables/t/events?partition=0&producer=p&sequence=1", body, token=token)
        token = change_users(has_guest)
        need(until(lambda: send(token)[0] == 200), "the append failed")
        need(restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: count(c) == 100, 60), "the events were not read again")
        token = change_users(repeats_guest)  # Step 6 of the restore.
        until(lambda: send(token)[0] == 200, 10)
        until(lambda: count(c) != 100, 3)
        return count(c)


def main():
    need(attempt(True, False, False) == 100, "the control, in which no user is dropped, counts twice")
    rows = attempt(True, True, True)
    promised(rows == 100, f"with a backup from before the finish, and all changes to users repeated in order, 100 events count as {rows}")
    rows = attempt(False, True, False)
    promised(rows == 100, f"with a backup from after the finish, and no repeat of a user that came and went, 100 events count as {rows}")


run(main)
