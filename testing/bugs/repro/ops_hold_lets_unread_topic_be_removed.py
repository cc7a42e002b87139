#!/usr/bin/env python3
"""An update of a held table removes a topic with unread events, without a question.

Promise: an update that removes a topic waits for its events, and leaves them unread only with `--yes` (docs/reference/api.md).
After a restore these are events that had been saved, and docs/guides/catalog.md has the present file applied at the first hold.
Cause: `wait_until_saved` (api/src/http/backlog.rs) takes a partition at its hold for read to its end, also for a topic's removal.
Right: the update is refused without `--yes`, or the events are read.
"""
from _durable import SMALL, Kafka, count, events
from harness import Cluster, json, need, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        kafka = Kafka(c)
        kafka.create("kept")

        def reads_all(table, is_held):
            kafka.create(table)
            spec = c.create(table, {"n": "long"}, replicas=1, source={"kafka": kafka.address, "topics": ["kept", table]})
            kafka.produce(table, events(0, 5))
            need(until(lambda: count(c, table) == 5, 60), "the events were not saved")
            if is_held:
                c.cli("table", "hold", table)
            kafka.produce(table, events(5, 5))
            spec["source"]["topics"] = ["kept"]
            c.cli("table", "update", "-", stdin=json.dumps(spec), check=False)
            c.cli("table", "hold", table, "--end")
            return until(lambda: count(c, table) == 10, 20)

        need(reads_all("control", False), "the control, without a hold, lost events")
        promised(reads_all("t", True), "five events of the removed topic were left unread without --yes")


run(main)
