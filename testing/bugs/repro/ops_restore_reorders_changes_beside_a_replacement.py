#!/usr/bin/env python3
"""A restore by the guide repeats a replacement before the changes that ended while it ran, although they took effect before it.

Promise: BK3 (docs/guides/catalog.md), and docs/concepts/operations.md: a load or a deletion that ends during a replacement comes
first. The guide had the lines repeated "in the order of their offsets", and a replacement's are those of its beginning. So the
repeated deletion removes the replacement's rows, and the rows of a load that the replacement had removed come back.
In the order of the versions, the hold for the replacement is refused, since the table has been read further.
Right: the guide's steps give the rows that there were, as in the controls, where no event arrived during the replacement.
"""
import re
from pathlib import Path

from _durable import SMALL, back_up, restore, status_of, stop_all
from harness import BINARY, Cluster, json, need, now_ms, promised, run, signal, until

TIME = now_ms()
LINE = r"changing rows.* table={} change=(replacement|load|deletion) version=(\d+) offsets=(\d+)(?: began=(\d+))?"


def rows_of(origin, *numbers):
    return [{"__time": TIME, "origin": origin, "n": n} for n in numbers]


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h", "--checkpoint-interval", "200ms") as c:
        tables = {"control_load": "load", "control_deletion": "deletion", "t_load": "load", "t_deletion": "deletion"}
        rows = lambda table: c.rows(f"SELECT origin, n, COUNT(*) FROM {table} GROUP BY 1, 2 ORDER BY 1, 2")

        def stream(table, n):
            c.append(table, rows_of("stream", n))
            need(until(lambda: ["stream", n, 1] in rows(table)), "an event was not saved")

        def change(table, kind, meanwhile=lambda: None):
            if kind == "load":
                c.load(table, rows_of("load", 3))
            elif kind == "deletion":
                c.cli("table", "delete", table, "--where", "n = 1", "--yes")
            else:
                load = c.spawn([BINARY, "load", table, large, "--replace", "all", "--holds", "events", "--url", c.url])
                need(until(lambda: status_of(c, table)["loads"], 30, 0.005), "the replacement did not begin")
                load.send_signal(signal.SIGSTOP)  # It stands for a load that takes some seconds.
                meanwhile()
                load.send_signal(signal.SIGCONT)
                need(load.wait() == 0, "the replacement failed")

        large = c.file("large.ndjson", "".join(json.dumps(row) + "\n" for row in rows_of("replacement", 1, 2)) * 200_000)
        for table in tables:
            c.create(table, {"origin": "string", "n": "long"}, replicas=1, source={"partitions": 1})
            stream(table, 1)
        back_up(c)
        for table, kind in tables.items():

            def meanwhile(table=table, kind=kind):
                if table.startswith("t_"):
                    stream(table, 9)
                change(table, kind)

            change(table, "replacement", meanwhile)
        before = {table: rows(table) for table in tables}
        log = "".join(Path(node["log"]).read_text() for node in c.role("coordinator"))

        ingesters = c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "t_load"), 60), "the restore failed")
        for table in tables:
            c.cli("table", "hold", table)
        for node in ingesters:
            c.restart(node)
        for table, had in before.items():
            hold = lambda at, table=table: c.cli("table", "hold", table, "--at", at, "--wait", "60s")
            lines = sorted(re.findall(LINE.format(table), log), key=lambda line: (int(line[2]), int(line[1])))
            while lines:
                kind, version, at, began = lines.pop(0)
                hold(at)
                within = [line for line in lines if began and int(began) < int(line[1]) < int(version)]
                if within:
                    status, begun = c.call(f"/v1/tables/{table}/loads", {"replace": "all"})
                    need(status == 200, f"beginning a load got {status} {begun}")
                    for line in within:
                        lines.remove(line)
                        hold(line[2])
                        change(table, line[0])
                    hold(at)
                change(table, kind)
                if within:
                    need(c.call(f"/v1/tables/{table}/loads/{begun['load']}", method="DELETE")[0] == 200, "the load was not abandoned")
            c.cli("table", "hold", table, "--end")
            (promised if table.startswith("t_") else need)(rows(table) == had, f"{table} had {had}, and has {rows(table)}")


run(main)
