#!/usr/bin/env python3
"""A change that is confirmed only to its repeat is never noted, so a cluster starts without a word on a catalog that has lost it.

Promise: A2, G6, docs/guides/catalog.md, "Before a client hears that its change is made, the coordinator notes the version", and
"A catalog that has lost a confirmed change is refused".
Cause: `replay` in api/src/http/idempotency.rs answers from the receipt in the catalog, without a coordinator. The first copy may have been
committed and not noted: here since the notes cannot be written, or else since the coordinator died in between.
Right: the repeat is not confirmed, or the rows stay deleted, or the nodes refuse to start.
"""
from _known import *

COUNT = "SELECT COUNT(*) FROM t WHERE user_id = 7"


def attempt(is_repeated):
    """What counts of the erased row after the newest commits are lost. None if nothing was confirmed, or nothing answers."""
    with Cluster("--threads", "2", "--memory", "1GiB") as c:
        c.create("t", {"user_id": "long"})
        c.load("t", [{"__time": now_ms(), "user_id": user} for user in (7, 8)])
        need(until(lambda: c.call("/v1/status")[1].get("settled")), "the cluster does not settle")
        delete = lambda: c.call("/v1/tables/t/delete", {"where": "user_id = 7"}, headers={"Idempotency-Key": "erase-7"}, timeout=60)
        if is_repeated:
            notes = need(glob.glob(f"{c.dir}/c/**/confirmations", recursive=True), "there are no notes")
            for folder in notes:
                need(subprocess.run(["mount", "-o", "bind,ro", folder, folder]).returncode == 0, "a folder cannot be made read-only")
            first = delete()
            for folder in notes:
                subprocess.run(["umount", "-l", folder])
            need(first[0] == 503, f"a deletion that cannot be noted got {first}")
        status, reply = delete()
        if status != 200:
            return None
        need(one(c, COUNT) == [0], "the row was not deleted")
        time.sleep(1)
        for node in c.nodes:
            c.signal(node, signal.SIGKILL)
        for path in glob.glob(f"{c.dir}/c/deep/sequence/commits/*"):
            if int(os.path.basename(path).split(".")[0]) >= reply["version"]:
                os.unlink(path)
        for node in c.nodes:
            c.restart(node)
        until(lambda: one(c, COUNT) or not all(map(c.alive, c.nodes)), 45)  # A slow start is no refusal.
        return until(lambda: one(c, COUNT), 5)


def main():
    need(attempt(False) is None, "a catalog that lacks a noted change is not refused either")
    back = attempt(True)
    promised(back in (None, [0]), f"without the commit of a deletion whose repeat got a 200, the cluster starts and counts {back} erased row")


run(main)
