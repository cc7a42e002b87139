#!/usr/bin/env python3
"""If a summary's file is lost, it is never built again from the intact rows, and every later erasure in its time stays unfinished.

Promise: ER4 and CA2 (docs/guides/erasure.md, docs/concepts/summaries.md): an erased value leaves segments, summaries and the
tombstone, and summaries only make queries cheaper. For a lost file, the runbook can only advise to replace or delete its interval,
although here no row is lost.
Cause: the job "renew summary" (crates/coordinator/src/upkeep/summarise.rs) reads the former summary, fails since that does not
exist, and is tried again for ever. Nothing dissolves a derived file that has no copy left.
Right: the summary is dropped and built again, and the deletion leaves `sys.masks`.
"""
import signal
from pathlib import Path

from _life import QUICK, TODAY, settled, status
from harness import DAY, HOUR, Cluster, need, promised, run, until

QUERY = "SELECT country, COUNT(*) FROM t GROUP BY 1"


def erasure_ends(loses_summary):
    with Cluster(*QUICK, "--summary-rows", "100", "--garbage-grace", "10s") as c:
        c.create("t", {"user_id": "long", "country": "string"}, summaries=[{"by": ["country"], "aggregates": ["COUNT(*)"]}])
        c.load("t", [{"__time": TODAY - 9 * DAY + n % 3 * HOUR, "user_id": n, "country": "DE"} for n in range(5000)])
        summaries = need(until(lambda: c.rows("SELECT segment FROM sys.segments WHERE origin = 'summary'")), "no summary was built")
        need(settled(c), "the table did not settle")
        for node in c.role("server"):
            c.signal(node, signal.SIGKILL)
        if loses_summary:
            for path in list(Path(c.dir).rglob(summaries[0][0])):
                path.unlink()
        for node in c.role("server"):
            c.restart(node)
        need(until(lambda: c.sql(QUERY, cache=False)[1].get("rows") == [["DE", 5000]]), "the rows are not intact")
        c.cli("table", "delete", "t", "--where", "user_id = 7", "--yes")
        return until(lambda: not status(c)["masks"], 120), status(c)["problem"]


def main():
    need(erasure_ends(False)[0], "the control, which loses no file, did not end its erasure")
    ended, problem = erasure_ends(True)
    promised(ended, f"after two minutes the deletion is still in sys.masks: {problem}")


run(main)
