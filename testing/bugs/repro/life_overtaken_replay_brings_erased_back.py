#!/usr/bin/env python3
"""A replay that an erasure or a deletion of a day overtakes stores an event which that deletion covers.

Promise: D1, and docs/guides/changing-tables.md: "A row is stored only if it is spared by the present definition, and by every one
from its rejection to the deletion". By docs/concepts/operations.md, the outcome is that of one order, or the replay fails.
Cause: `Broker::catch_replay_up` and `Table::check_replay` hold a deletion that comes during a replay against the staged rows alone,
which the present definition made. Only `ReplayBatch::next_files` asks `FormerRows`.
Right: the event is held back, as it is if the deletion comes just before the replay.
"""
from concurrent.futures import ThreadPoolExecutor
from _life import *

OLD_DAY, NEW_DAY = TODAY - 5 * DAY, TODAY - 2 * DAY
CASES = {"person": ("user", "uid", {"where": '"user" = 7'}), "day": ("__time", "sent", {"interval": between(OLD_DAY, OLD_DAY + DAY)})}


def emails_after(c, name, case, overtakes):
    column, field, deletion = CASES[case]
    table = c.create(name, {"user": "long", "email": "string", "cost": "long"}, source={"partitions": 1})
    c.append(name, [{"__time": OLD_DAY, "sent": NEW_DAY, "user": 7, "email": "seven@example.com", "cost": 1.5}])
    need(until(lambda: status(c, name)["replayable"] == 1), "the event was not rejected")
    changes = {"cost": {"type": "double"}, column: {"from": field}}
    update(c, table, columns=[{**it, **changes.get(it["name"], {})} for it in table["columns"]])
    replay = lambda: c.call(f"/v1/tables/{name}/replay", {}, timeout=100)
    if overtakes:
        with ThreadPoolExecutor() as pool:
            # A replay ends only when a server has its rows.
            [c.signal(server, signal.SIGSTOP) for server in c.role("server")]
            replayed = pool.submit(replay)
            need(until(lambda: status(c, name)["loads"] == 1), "the replay did not begin")
            time.sleep(1)
            need(delete(c, name, **deletion)[0] == 200 and not replayed.done(), "the deletion did not overtake the replay")
            [c.signal(server, signal.SIGCONT) for server in c.role("server")]
            code, reply = replayed.result()
    else:
        need(delete(c, name, **deletion)[0] == 200, "the deletion failed")
        code, reply = replay()
    need(code in (200, 409), f"the replay got {code} {reply}")
    return c.rows(f"SELECT email FROM {name}")


def main():
    with Cluster(*QUICK) as c:
        for case in CASES:
            need(emails_after(c, f"{case}_first", case, False) == [], "the event came back after an earlier deletion")
            rows = emails_after(c, f"{case}_during", case, True)
            promised(rows == [], f"the deletion of a {case} overtook a replay, which then stored {rows}")


run(main)
