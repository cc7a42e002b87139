#!/usr/bin/env python3
"""A takeover that is confirmed over `--garbage-grace` after it asked, beside a running cluster, leaves a catalog in etcd that nobody can read.

Promise: G8 and docs/guides/catalog.md: it "checks that deep storage has every file that it needs", and otherwise "changes nothing".
Cause: `run` in cli/src/catalog/mod.rs reads the catalog and checks its files before it asks, and uses both afterwards. The new owner's only snapshot
is then one whose following commits have been trimmed. The command exits 0, no node answers, and a second takeover is refused.
With a restored etcd, it likewise stops the live cluster in favour of a catalog whose files have been deleted meanwhile.
Right: it reads and checks again after the answer, or refuses. The control is answered at once.
"""
import pty, select
from _durable import *


def attempt(is_late):
    """Returns the rows that were loaded, and those that count after the takeover."""
    c = Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--garbage-grace", "20s", "--seal-lag", "2s", "--snapshot-every", "3")
    storage = ["--etcd", serve(c, "etcd")["etcd"], "--etcd-prefix", "own"]
    c.argv += storage
    with c:
        deep, loads = f"{c.dir}/c/deep", []
        load = lambda: loads.append(c.load("t", events(0, 10))) or True
        c.create("t", {"n": "long"})
        load()
        terminal, its_end = pty.openpty()
        takeover, said = c.spawn([BINARY, "catalog", "take-over", "--deep-storage", deep, *storage], stdin=its_end, stdout=its_end, stderr=its_end), b""
        while b"[y/N]" not in said:
            need(select.select([terminal], [], [], 60)[0], f"no question came after {said}")
            said += os.read(terminal, 4096)
        asked_at = version(c)
        load()
        if is_late:
            oldest_snapshot = lambda: min((int(it) for it in os.listdir(f"{deep}/catalog/snapshots") if it.isdigit()), default=0)
            need(until(lambda: load() and oldest_snapshot() > asked_at + 10, 120, 1), "the catalog was not trimmed")
        os.write(terminal, b"y\n")
        takeover.wait(60)
        stop_all(c)
        start_all(c)
        return 10 * len(loads), until(lambda: count(c), 20)


def main():
    loaded, rows = attempt(False)
    need(rows == loaded, f"the control has {rows} of {loaded} rows")
    loaded, rows = attempt(True)
    promised(rows == loaded, f"after a takeover that was confirmed late, the count of {loaded} loaded rows gives {rows}")


run(main)
