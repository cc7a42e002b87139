#!/usr/bin/env python3
"""A restore by the guide silently loses all events of a topic that was added since the backup, if the table has `"start": "latest"`.

Promise: BK3 (docs/guides/catalog.md): streamed events are read again and count once, if the log still has them.
Cause: step 6 applies the table's present file, which says only `latest`. `fix_start` in crates/api/src/http/table_file.rs takes that
for the topic's end at the time of the restore. `baton table show` does not say where the topic really began.
Right: the topic's saved events are read again, or the update is refused.
"""
from _durable import SMALL, Kafka, back_up, count, events, restore
from harness import Cluster, json, need, promised, run, until


def restored(start):
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        kafka.create("eu")
        kafka.create("us")
        table = c.create("t", {"n": "long"}, source={"kafka": kafka.address, "topics": ["eu"], "start": start})
        kafka.produce("eu", events(0, 10))
        need(until(lambda: count(c) == 10, 60), "the first events were not saved")
        back_up(c)
        table["source"]["topics"].append("us")
        c.cli("table", "update", "-", stdin=json.dumps(table))
        kafka.produce("us", events(10, 100))
        need(until(lambda: count(c) == 110, 60), "the added topic's events were not saved")

        present = c.cli("table", "show", "t").stdout
        need(restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: c.call("/v1/status")[0] == 200 and count(c) == 10, 60), "the cluster did not start")
        if c.cli("table", "update", c.file("present.json", present), check=False).returncode != 0:
            return None
        kafka.produce("us", events(-1, 1))
        need(until(lambda: count(c, where="n = -1") == 1, 60), "the added topic is not read")
        return c.rows("SELECT COUNT(*) FROM t WHERE n >= 0")[0][0]


def main():
    need(restored("earliest") == 110, "the control, with `earliest`, lost events")
    rows = restored("latest")
    promised(rows in (110, None), f"{rows} of 110 saved events are back, although Kafka has them all")


run(main)
