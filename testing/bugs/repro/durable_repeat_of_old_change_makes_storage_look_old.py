#!/usr/bin/env python3
"""On a deep storage without notes, the repeat of an earlier change makes coordinators and brokers refuse their next start.

Promise: docs/guides/catalog.md: only "a catalog that has lost a confirmed change is refused". Backups leave `confirmations/` out, and a
deep storage without any notes is accepted. Here it is put back from a backup of the stopped cluster, so nothing is lost.
Cause: `earlier_reply` in api/src/http/idempotency.rs notes the receipt's version, which may be older than the nodes' copies of the notes.
It is then deep storage's only note, and `Notes::mismatch` in storage/src/identity/confirmations.rs takes that for another history.
Right: the cluster starts again, as it does in the control without the repeat.
"""
from _durable import *


def attempt(is_repeated):
    with Cluster(*SMALL) as c:
        deep = f"{c.dir}/c/deep"
        delete = lambda n: c.call("/v1/tables/t/delete", {"where": f"n = {n}"}, headers={"Idempotency-Key": f"erase-{n}"})[0]
        c.create("t", {"n": "long"})
        c.load("t", events(0, 10))
        need([delete(1), delete(2)] == [200, 200], "a deletion failed")
        stop_all(c), back_up(c), sh(f"rm -rf {deep}; cp -r {c.dir}/backup {deep}"), start_all(c)
        need(until(lambda: count(c) == 8, 60), "the cluster does not run on the whole copy")
        need(not is_repeated or until(lambda: delete(1) == 200), "the repeat failed")
        stop_all(c), start_all(c)
        until(lambda: count(c) == 8 or not all(map(c.alive, c.nodes)), 60)
        return count(c), sh(f"grep -ai -m1 -A2 '^error' {c.log.name}; ls {deep}/confirmations/*", check=False)


def main():
    need(attempt(False)[0] == 8, "the control does not start again")
    rows, said = attempt(True)
    promised(rows == 8, f"after a repeated request, a cluster that has lost nothing does not start: {said}")


run(main)
