#!/usr/bin/env python3
"""The restore's last step, to repeat replacements once the lag is 0, silently removes all events that had come after them.

Promise: BK3, LD6 and KY5 (docs/guides/catalog.md): after a restore, streamed events are read again and count once, and a
replacement keeps the events that were saved after it began. In a table with a key, every change since the replacement is undone.
Cause: a replacement's fence is always the present `saved` (`begin_load` in crates/catalog/src/history.rs), and the guide had the
operator repeat it only when all later events were saved. The same went for deletions, and with a key for every load.
Right: steps after which the table has the rows that it had. The script follows the guide of the build that it tests.
Needs the Python package confluent-kafka.
"""
import re
from pathlib import Path

from _durable import SMALL, Kafka, back_up, offsets, restore, status_of, stop_all
from harness import Cluster, need, now_ms, promised, run, until

STEPS = ["Run `baton table hold TABLE`", "baton table hold budgets --at 5210,4987", "baton table hold budgets --end"]
TIME = now_ms()


def budgets(amount, *campaigns):
    return [{"__time": TIME, "id": campaign, "budget": amount} for campaign in campaigns]


class Table:
    """A table of two partitions, which remembers its loads and deletions."""

    def __init__(self, c, name, kafka=None, **settings):
        self.c, self.name, self.kafka, self.sent, self.changes = c, name, kafka, [0, 0], []
        if kafka:
            kafka.create(name, 2)
        source = {"kafka": kafka.address} if kafka else {"partitions": 2}
        c.create(name, {"id": "long", "budget": "long"}, source=source, **settings)

    def stream(self, rows):
        for partition in range(2):
            part = [row for row in rows if row["id"] % 2 == partition]
            (self.kafka.produce if self.kafka else self.c.append)(self.name, part, partition)
            self.sent[partition] += len(part)
        self.catch_up()

    def catch_up(self):
        is_saved = until(lambda: [offsets(self.c, self.name, it).get("saved") for it in range(2)] == self.sent, 90)
        need(is_saved, f"{self.name} did not catch up: {status_of(self.c, self.name)}")

    def change(self, action):
        self.changes.append(action)
        action()

    def rows(self):
        self.catch_up()
        return self.c.rows(f"SELECT id, budget FROM {self.name} ORDER BY id, budget")

    def live(self):
        c, name = self.c, self.name
        self.stream(budgets(1, 8, 9))
        self.change(lambda: c.load(name, budgets(2, 1, 2), "--replace", "all"))
        self.stream(budgets(3, 1, 2, 3, 4))
        self.change(lambda: c.cli("table", "delete", name, "--where", "id IN (3, 4)", "--yes"))
        self.change(lambda: c.load(name, budgets(4, 5, 6)))
        self.stream(budgets(5, 3, 6))

    def repeat_at_logged_offsets(self, log):
        lines = re.findall(rf"changing rows.* table={self.name} .*offsets=([\d,]+)", log)
        need(len(lines) == len(self.changes), f"{self.name} has the lines {lines}")
        for at, action in zip(lines, self.changes, strict=True):
            self.c.cli("table", "hold", self.name, "--at", at, "--wait", "90s")
            action()
        need(self.c.cli("table", "hold", self.name, "--at", "0,0", check=False).returncode != 0, "a hold in the past was accepted")
        self.c.cli("table", "hold", self.name, "--end")

    def repeat_at_the_end(self):
        self.catch_up()
        for action in self.changes:
            action()


def main():
    with Cluster(*SMALL, "--release-after", "24h", "--checkpoint-interval", "200ms") as c:
        can_hold = c.cli("table", "hold", "--help", check=False).returncode == 0
        guide = Path("docs/guides/catalog.md").read_text()
        need(not can_hold or all(step in guide for step in STEPS), "the guide has other steps, which this script must follow")
        kafka = Kafka(c)
        tables = [Table(c, "plain"), Table(c, "keyed", key=["id"]), Table(c, "topic", kafka, key=["id"])]
        tables.append(Table(c, "deduped", kafka, dedupe={"by": ["id", "budget"], "within": "1h"}))

        overlapping = Table(c, "overlapping")
        overlapping.stream(budgets(1, 8, 9))
        load = c.call("/v1/tables/overlapping/loads", {"replace": "all"})[1]["load"]
        overlapping.stream(budgets(2, 1, 2))
        for table in tables:
            table.catch_up()
        back_up(c)
        need(c.call(f"/v1/tables/overlapping/loads/{load}/finish", {"files": 0})[0] == 200, "the replacement did not finish")

        def replace_by_nothing():
            again = c.call("/v1/tables/overlapping/loads", {"replace": "all"})[1]["load"]
            need(c.call(f"/v1/tables/overlapping/loads/{again}/finish", {"files": 0})[0] == 200, "the repeat did not finish")

        overlapping.changes.append(replace_by_nothing)
        for table in tables:
            table.live()
        tables.append(overlapping)
        before = [table.rows() for table in tables]
        log = "".join(Path(node["log"]).read_text() for node in c.role("coordinator"))
        log = "\n".join(sorted(re.findall(r"changing rows.*", log), key=lambda line: int(re.search(r"version=(\d+)", line)[1])))

        ingesters = c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "plain"), 60), "the restore failed")
        for table in tables if can_hold else []:
            c.cli("table", "hold", table.name)
        for node in ingesters:
            c.restart(node)
        for table, had in zip(tables, before, strict=True):
            if can_hold:
                table.repeat_at_logged_offsets(log)
            else:
                table.repeat_at_the_end()
            has = table.rows()
            promised(had == has, f"{table.name} had {had}, and has {has} after the guide's steps, although the log kept every event")


run(main)
