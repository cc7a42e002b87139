#!/usr/bin/env python3
"""While one day is replaced again and again, an erased person's rows of other days stay in the file that they share with it.

Promise: D5 and D6, docs/guides/erasure.md: "Rewriting starts within 5 minutes", and "segments in a replacement wait for
`--rollback-window`". That list has "every place where the value can be", with its longest time.
Cause: `Table::is_frozen_by_tombstone` keeps jobs from a segment that any replacement which can still be undone lies over. Each new
replacement lies over it again, though an earlier and final one hides all those rows already, so that no rollback can need them.
With a replacement in every window, the file is never rewritten.
Right: the deletion leaves `sys.masks` about one window after its commit, and a rollback of the newest replacement still works.
"""
from _life import *

WINDOW, FIRST_DAY = 8, TODAY - 40 * DAY
while iso(FIRST_DAY)[:7] != iso(FIRST_DAY + DAY)[:7]:  # A load cuts its files by month.
    FIRST_DAY -= DAY
SECOND_DAY = between(FIRST_DAY + DAY, FIRST_DAY + 2 * DAY)


def attempt(c, table, is_repeated):
    """Whether the deletion is purged within five windows."""
    c.create(table, {"email": "string", "turn": "long"})
    rows = lambda day, turn: [{"__time": FIRST_DAY + day * DAY + n, "email": f"{name}@example.com", "turn": turn} for n, name in enumerate(["ann", "bob"][day:])]
    c.load(table, rows(0, 0) + rows(1, 0))
    need(c.rows(f"SELECT COUNT(*) FROM sys.segments WHERE table_name = '{table}'") == [[1]], "the two days are not in one file")
    replace = lambda turn: int(c.load(table, rows(1, turn), "--replace", SECOND_DAY).stdout.split()[-1])
    turn, replaced = 1, replace(1)
    code, deleted = delete(c, table, where="email = 'ann@example.com'")
    need(code == 200, f"the deletion got {code} {deleted}")
    is_pending = lambda: any(mask["version"] == deleted["version"] for mask in status(c, table)["masks"])
    deadline = time.time() + (5 * WINDOW if is_repeated else 90)
    while (pending := is_pending()) and time.time() < deadline:
        time.sleep(1)
        if is_repeated:
            turn, replaced = turn + 1, replace(turn + 1)
    if is_repeated and c.call(f"/v1/tables/{table}/rollback", {"version": replaced})[0] == 200:
        turn -= 1
    left = c.rows(f"SELECT email, turn FROM {table} ORDER BY __time")
    promised(left == [["bob@example.com", 0], ["bob@example.com", turn]], f"after {turn} replacements the table has {left}")
    return not pending


def main():
    with Cluster(*QUICK, "--rollback-window", f"{WINDOW}s") as c:
        need(attempt(c, "control", False), "the deletion was not purged after one replacement")
        promised(attempt(c, "t", True), "five rollback windows after a deletion its rows have not been purged, since another day keeps being replaced")


run(main)
