"""After a merged file of ids is lost and rebuilt, a repeat within the window counts twice, if one of the file's checkpoints had stored no row.

Promise: DD1 (docs/guides/deduplication.md): two records' own stamps decide, and crashes change nothing.
Cause: `rebuild_ids` in crates/ingest/src/repair.rs skips tail entries without files, so it misses their stamps, and gives a late record an earlier time.
Right: the repeat is dropped, as it is without the loss.
"""
import signal
from pathlib import Path

from _keys_kit import SMALL, Kafka, has_saved, send, status_of
from harness import Cluster, need, now_ms, promised, run

MINUTE = 60_000


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        kafka, start, sent = Kafka(c), now_ms() - 300 * MINUTE, []
        kafka.create("t")

        def create(name, **source):
            source = {"kafka": kafka.address, "topic": "t", **source}
            c.create(name, {"id": "long"}, dedupe={"by": ["id"], "within": "100m"}, replicas=1, source=source)
            tables.append(name)

        def put(*records):
            send(kafka, "t", [(id, {"__time": now_ms(), "id": id}, {"timestamp": start + int(minutes * MINUTE)}) for id, minutes in records])
            sent.extend(records)
            need(all(has_saved(c, name, len(sent)) for name in tables), "the records were not saved")

        tables = []
        create("unfiltered")
        create("filtered", where="id >= 0")
        put(*[(100 + it, it / 100) for it in range(10)])
        put(*[(-it, it / 10) for it in range(2, 50)])
        put((1, 0.15), (2, 0.15))  # They are late.
        for it in range(20):
            put((200 + it, 5 + it / 100))
        for node in c.role("ingester"):
            c.signal(node, signal.SIGKILL)
        for file in Path(c.dir, "c/deep/segments").iterdir():
            file.unlink()
        for node in c.role("ingester"):
            c.restart(node, wipe=True)
        put(*[(1000 + it, 6 + it / 4) for it in range(385)])
        for id, minutes in (1, 100.1), (2, 100.2):
            put((id, minutes))
            for name, check in zip(tables, [need, promised]):
                dropped = status_of(c, name)["duplicates"]
                check(dropped == 1, f"{name}: {dropped} rows are dropped once an id has recurred after {minutes - 0.15:.2f} minutes, with a window of 100")


run(main)
