#!/usr/bin/env python3
"""A restore by the guide reads the events from before a change of the table file by the changed file, without a word.

Here producers went from dollars to cents, and the column's `as` with them. The saved events between the backup and that change come back a
hundred times too small. After a new `from` they are null, and after a narrower `where` they are gone.
Promise: BK3 (docs/guides/catalog.md): streamed events are read again and count once.
Cause: step 6, the fix of ops_restore_reads_events_by_old_table_file, applies the present file before any event is read. Nothing keeps the
offsets at which the file changed, and the guide does not warn.
Right: each event has the values that it was saved with, or the update is refused.
"""
from _durable import SMALL, back_up, count, sh, stop_all
from harness import Cluster, json, need, now_ms, promised, run, until

QUERY = "SELECT COUNT(*), SUM(cents), COUNT(country) FROM t"


def restored(is_backup_early):
    with Cluster(*SMALL, "--release-after", "24h") as c:
        columns = {"cents": {"type": "long", "from": "price", "as": "cents * 100"}, "country": "string"}
        table = c.create("t", columns, source={"partitions": 1})
        if is_backup_early:
            back_up(c)
        c.append("t", [{"__time": now_ms(), "price": 5, "country": "DE"}] * 10)
        need(until(lambda: count(c) == 10), "the first events were not saved")
        if not is_backup_early:
            back_up(c)
        del table["columns"][1]["as"]
        table["columns"][2]["from"] = "geo.country"
        c.cli("table", "update", "-", stdin=json.dumps(table))
        c.append("t", [{"__time": now_ms(), "price": 500, "geo": {"country": "DE"}}] * 10)
        need(until(lambda: c.rows(QUERY) == [[20, 10_000, 20]]), "the later events were not saved")

        present = c.cli("table", "show", "t").stdout
        stop_all(c)
        sh(f"cd {c.dir} && mv c/deep aside && cp -r backup c/deep")
        c.cli("catalog", "take-over", "--deep-storage", f"{c.dir}/c/deep", "--yes")
        for node in c.nodes:
            if node["role"] != "ingester":
                c.restart(node)
        need(until(lambda: c.call("/v1/status")[0] == 200, 60), "the cluster did not start")
        if not is_backup_early:
            c.cli("table", "hold", "t", check=False)
        if c.cli("table", "update", c.file("present.json", present), check=False).returncode != 0:
            return None
        c.cli("table", "hold", "t", "--end", check=False)
        for node in c.role("ingester"):
            c.restart(node)
        need(until(lambda: count(c) == 20, 60), "the events were not read again")
        return c.rows(QUERY)


def main():
    need(restored(False) == [[20, 10_000, 20]], "the control, a backup right before the change, has other values")
    rows = restored(True)
    promised(rows in ([[20, 10_000, 20]], None), f"{QUERY} gave [[20, 10000, 20]] before the restore, and gives {rows} after it")


run(main)
