#!/usr/bin/env python3
"""If only one file of a seal is given up, `dedupe` also forgets the ids of the rows that stay, so those count twice when they are sent again.

Promise: DD1 and B1. The command names only the offsets of the whole seal, and docs/guides/runbook.md says to "send those events again".
Cause: `Tail::give_up_ids` in crates/catalog/src/id_window.rs blanks all ids of the entry, while `Table::give_up` drops only its lost files.
Right: after the named offsets have been sent again, each event counts once.
"""
import signal
from pathlib import Path

from _keys_kit import SMALL, Kafka, has_saved, send
from harness import DAY, HOUR, Cluster, need, now_ms, promised, run, until

EVENTS, STRAYS, USUAL, STRAY = 1_000, 5, "7f3a9c-usual-d41b", "e08b52-stray-96ac"


def count_after_loss(*marks):
    """A few events are far older than the others, so their seal has two files."""
    with Cluster(*SMALL, "--seal-lag", "1s", "--seal-rows", str(EVENTS)) as c:
        kafka, now = Kafka(c), now_ms() - HOUR
        events = [(id, {"__time": now - 90 * DAY * (id < STRAYS), "id": id, "note": STRAY if id < STRAYS else USUAL}) for id in range(EVENTS)]
        kafka.create("t")
        c.create("t", {"id": "long", "note": "string"}, dedupe={"by": ["id"], "within": "7d"}, source={"kafka": kafka.address, "topic": "t"})
        for server in c.role("server"):
            c.signal(server, signal.SIGKILL)
        send(kafka, "t", events)

        def is_sealed():
            status, offsets = c.call("/v1/tables/t/offsets")
            return status == 200 and offsets.get("0") == {"cut": 0, "sealed": EVENTS, "saved": EVENTS}

        need(until(is_sealed, 60), "the events were not sealed")
        kafka.trim("t", EVENTS)
        for ingester in c.role("ingester"):
            c.signal(ingester, signal.SIGKILL)
        lost = [it for it in Path(c.dir, "c/deep/segments").iterdir() if any(mark.encode() in it.read_bytes() for mark in marks)]
        for file in need(lost, "no file has the rows"):
            file.unlink()
        for node in c.role("ingester") + c.role("server"):
            c.restart(node, wipe=True)
        done = need(until(lambda: (it := c.cli("table", "give-up", "t", 0, "--yes", check=False)).returncode == 0 and it, 90, 1), "nothing was given up")
        send(kafka, "t", events)
        need(has_saved(c, "t", 2 * EVENTS), "the events were not read again")
        return c.rows("SELECT COUNT(*) FROM t")[0][0], done.stdout + done.stderr


def main():
    need(count_after_loss(USUAL, STRAY)[0] == EVENTS, "the control, which lost the whole seal, has another count")
    count, said = count_after_loss(STRAY)
    promised(count == EVENTS, f"{EVENTS} events count {count} times; the command said: {said}")


run(main)
