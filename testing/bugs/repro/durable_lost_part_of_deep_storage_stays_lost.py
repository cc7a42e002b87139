"""Deep storage loses many files at once. Partitions with `dedupe` stop for good, and segments that servers have stay lost for months.

Promise: docs/guides/failures.md, "A file is damaged or missing": all that a node or the log still has is put back without an operator.
Cause: only the scrub restored segments, at 256 KiB/s, and ids were rebuilt only for offsets that the tail still had.
Right: the segments come back, and the ids do from memory or from Kafka, so that exactly the repeats are dropped.
Needs the Python package confluent-kafka.
"""
import signal
from contextlib import suppress
from pathlib import Path

from _durable import count, events, offsets
from _keys_kit import SMALL, Kafka, has_saved, send, status_of
from harness import DAY, Cluster, need, now_ms, promised, run, until

MINUTE = 60_000
NO_SCRUB = ["--scrub-pause", "1h"]


def main():
    flags = ["--seal-lag", "1s", "--seal-rows", "1", "--release-after", "1s", "--garbage-grace", "4s", "--tail-scrub-interval", "1s", "--checkpoint-interval", "200ms"]
    with Cluster(*SMALL, *NO_SCRUB, *flags, "--servers", "2", "--ingesters", "1") as c:
        kafka, start, sent = Kafka(c), now_ms() - 300 * MINUTE, 0
        kafka.create("t")
        c.create("t", {"id": "long"}, replicas=1, dedupe={"by": ["id"], "within": "1h"}, source={"kafka": kafka.address})
        c.create("builtin", {"n": "long"}, replicas=1, dedupe={"by": ["n"], "within": "1h"}, source={"partitions": 1})
        c.create("loaded", {"n": "long"})

        def is_read(ids, minute):
            nonlocal sent
            sent += len(ids)
            send(kafka, "t", [(id, {"__time": now_ms(), "id": id}, {"timestamp": start + minute * MINUTE}) for id in ids])
            return has_saved(c, "t", sent)

        def lose_all(table):
            need(until(lambda: (it := offsets(c, table))["cut"] == it["saved"]), "nothing was handed off")
            for file in files():
                file.unlink(missing_ok=True)

        def files():
            return [it for it in Path(c.dir, "c/deep/segments").rglob("*") if it.is_file()]

        def has_seven_ids(file):
            with suppress(FileNotFoundError):
                return len(content := file.read_bytes()) == 4 + int.from_bytes(content[:4], "little") + 7 * 16

        def has_all_segments():
            names = {it.name for it in files()}
            return all(any(name.split(".")[0] in it for it in names) for name, in c.rows("SELECT segment FROM sys.segments"))

        c.load("loaded", [{"__time": start - day * DAY, "n": day} for day in range(30)])
        # The originals of the last repeats lie two checkpoints and over 1,024 offsets before them.
        for ids, minute in (range(10), 0), (range(10, 1500), 1), (range(5, 15), 30), ([1, 2, 2000], 59):
            need(is_read(ids, minute), "events were not saved")
        c.append("builtin", events(0, 7), partition=None)
        need(until(lambda: (count(c, "t"), count(c, "builtin")) == (1501, 7)), "the repeats were not dropped")

        # The built-in log has released its events, so only the leader's memory has their ids.
        lose_all("builtin")
        promised(until(lambda: any(map(has_seven_ids, files())), 60), "the leader does not write its ids again")
        promised(until(has_all_segments, 60), "segments stay lost")
        c.restart(c.role("ingester")[0], wipe=True)
        c.append("builtin", events(5, 10), partition=None)
        promised(until(lambda: count(c, "builtin") == 15, 60), f"{count(c, 'builtin')} rows: {status_of(c, 'builtin')['problem']}")

        need(until(lambda: (it := offsets(c, "builtin"))["cut"] == it["saved"]), "nothing was handed off")
        c.signal(c.role("ingester")[0], signal.SIGKILL)
        lose_all("t")
        c.restart(c.role("ingester")[0], wipe=True)
        # The ids 1 and 5 were last seen within the hour, but stored before it.
        promised(is_read([1, 5, 20, 2000], 61), f"the partition does not read on: {status_of(c, 't')['problem']}")
        promised(until(lambda: count(c, "t") == 1503), f"1,503 events count as {count(c, 't')}")

        promised(until(has_all_segments, 60), "segments stay lost")
        [c.signal(node, signal.SIGKILL) for node in c.role("server")]
        [c.restart(node, wipe=True) for node in c.role("server")]
        promised(until(lambda: (count(c, "t"), count(c, "loaded")) == (1503, 30), 60), "new servers do not find the segments")


run(main)
