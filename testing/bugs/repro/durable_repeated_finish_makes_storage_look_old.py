#!/usr/bin/env python3
"""On a deep storage without notes, the repeat of an earlier load's finish makes coordinators and brokers refuse their next start.

Promise: docs/guides/catalog.md: only "a catalog that has lost a confirmed change is refused". Backups leave `confirmations/` out, and a
deep storage without any notes is accepted. Here it is put back from a backup of the stopped cluster, so nothing is lost.
Cause: `Leadership::propose` in coordinator/src/leadership.rs notes the version that `propose::run` returns. For `Refusal::Repeated` that is
the first copy's, which may be older than the nodes' copies of the notes. It is then deep storage's only note, and looks like another history.
Right: the cluster starts again, as it does in the control without the repeat.
"""
from _durable import *


def attempt(is_repeated):
    with Cluster(*SMALL) as c:
        deep = f"{c.dir}/c/deep"
        c.create("t", {"n": "long"})
        code, begun = c.call("/v1/tables/t/loads", {})
        need(code == 200, f"beginning a load got {code} {begun}")
        finish = lambda: c.call(f"/v1/tables/t/loads/{begun['load']}/finish", {"files": 0})[0]
        need(finish() == 200, "the finish failed")
        c.load("t", events(0, 10))
        stop_all(c), back_up(c), sh(f"rm -rf {deep}; cp -r {c.dir}/backup {deep}"), start_all(c)
        need(until(lambda: count(c) == 10, 60), "the cluster does not run on the whole copy")
        need(not is_repeated or until(lambda: finish() == 200), "the repeat failed")
        stop_all(c), start_all(c)
        until(lambda: count(c) == 10 or not all(map(c.alive, c.nodes)), 60)
        return count(c), sh(f"grep -ai -m1 -A2 '^error' {c.log.name}; ls {deep}/confirmations/*", check=False)


def main():
    need(attempt(False)[0] == 10, "the control does not start again")
    rows, said = attempt(True)
    promised(rows == 10, f"after a repeated finish, a cluster that has lost nothing does not start: {said}")


run(main)
