#!/usr/bin/env python3
"""Events that were given up are dropped when they are sent again, if a partition was added that has inherited their ids.

Promise: docs/guides/deduplication.md: a row that was lost and given up does not count as stored.
Cause: a give-up blanked the ids only in the partition that had stored the rows.
Right: the lost events count once when they are sent again, and so do those that the new partitions have stored meanwhile.
"""
import json
import signal
from pathlib import Path

from _drivers_kit import ONE_OF_EACH
from _keys_kit import has_saved
from harness import Cluster, need, now_ms, promised, run, until

MARK = "7f3a9c-lost-d41b"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        def send(ids, records_in_all, note=None):
            body = "".join(json.dumps({"__time": now_ms(), "id": id, "note": note}) + "\n" for id in ids).encode()
            need(until(lambda: c.call(f"/v1/tables/t/events?producer=p&sequence={records_in_all}", body)[0] == 200), "the append failed")
            need(has_saved(c, "t", records_in_all), "the events were not read")

        table = c.create("t", {"id": "long", "note": "string"}, replicas=1, chunk="1d", dedupe={"by": ["id"], "within": "7d"}, source={"partitions": 1})
        send(range(100), 100, MARK)
        c.cli("table", "update", "-", stdin=json.dumps({**table, "source": {"partitions": 4}}))
        send(range(100, 200), 200)

        stopped = log, ingester = *c.role("log"), *c.role("ingester")
        for node in stopped:
            c.signal(node, signal.SIGKILL)
        # A start of the log writes a snapshot. After that, the loss of a file that has been read stops no partition.
        snapshots = set(Path(c.dir).glob("**/log/*.snapshot"))
        c.restart(log)
        need(until(lambda: set(Path(c.dir).glob("**/log/*.snapshot")) - snapshots, 60), "the log did not start")
        c.signal(log, signal.SIGKILL)
        files = [*Path(c.dir, "c/deep/segments").iterdir(), *Path(c.dir).glob("**/log/*.group")]
        for file in need([it for it in files if MARK.encode() in it.read_bytes()], "no file has the rows"):
            file.unlink()
        c.restart(log)
        c.restart(ingester, wipe=True)
        need(until(lambda: c.cli("table", "give-up", "t", 0, "--yes", check=False).returncode == 0, 60, 1), "nothing was given up")
        send(range(200), 400)
        promised((rows := c.rows("SELECT COUNT(*), COUNT(DISTINCT id) FROM t")) == [[200, 200]], f"of 200 events, the table has {rows}")


run(main)
