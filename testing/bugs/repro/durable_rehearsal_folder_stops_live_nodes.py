#!/usr/bin/env python3
"""A node that ran on a copy of deep storage that was not taken over, and is pointed at the original with its folder, stops the healthy cluster.

Promise: docs/guides/catalog.md, "No node answers from an old copy", is meant to stop only an old copy. With the takeover that "Rehearsing a
restore" asks for, the live cluster is not harmed.
Cause: the node's folder has a note of a change that was confirmed on the copy (storage/src/identity/confirmations.rs). It takes the original
for an old copy that has lost that change, and leaves the mark `N.lost` there, on which running coordinators and brokers exit.
Right: that node alone is refused, and the live cluster goes on answering.
"""
from _durable import *
from glob import glob


def main():
    with Cluster(*SMALL, "--brokers", "2") as live:
        live.create("t", {"n": "long"})
        live.load("t", events(0, 100))
        moved, copy = live.role("broker")[1], f"{live.dir}/backup"
        back_up(live)
        # As in a backup of 0.4.0. New nodes do not start on a later one without a takeover.
        sh(f"rm -rf {copy}/cluster/remembered")
        with Cluster(*SMALL, "--deep-storage", copy, port=9888) as rehearsal:
            for n in range(20):
                status, reply = rehearsal.call("/v1/tables/t/delete", {"where": f"n = {n}"})
                need(status == 200, f"a deletion on the copy got {status} {reply}")
            folder = rehearsal.role("broker")[0]["dir"]
            need(until(lambda: glob(f"{folder}/confirmations/*/*{reply['version']}")), "the rehearsal's broker has no note of the change")
            stop_all(rehearsal)
            need(count(live) == 100, "the rehearsal itself has harmed the live cluster")
            live.signal(moved, signal.SIGKILL)
            sh(f"rm -rf {moved['dir']} && cp -r {folder} {moved['dir']}")

        others = [node for node in live.nodes if node is not moved]
        live.restart(moved)
        ended = until(lambda: [node["name"] for node in others if not live.alive(node)], 15)
        promised(not ended and count(live) == 100, f"after a broker started with a rehearsal's folder, {ended} of the live cluster exited")


run(main)
