#!/usr/bin/env python3
"""With `dedupe` and many partitions, the repeat of a recent append gets a 200 whose list of partitions is empty. Its events count once.

Promise: docs/reference/api.md (LG3). A repeated append gets the same reply among the log's last 131,072 appends.
Cause: `RoutedReceipts::note` in crates/log/src/builtin/receipts.rs keeps only 262,144 ranges of offsets.
Right: the repeat gets its first reply.
"""
import json

from harness import Cluster, need, now_ms, promised, run, until


def main():
    with Cluster("--threads", "2", "--memory", "1GiB") as c:
        c.create("t", {"id": "long"}, dedupe={"by": ["id"], "within": "10m"}, source={"partitions": 256})
        body = "".join(json.dumps({"__time": now_ms(), "id": n}) + "\n" for n in range(1_000)).encode()
        send = lambda sequence: c.call(f"/v1/tables/t/events?producer=p&sequence={sequence}", body)
        first = need(until(lambda: (it := send(0))[0] == 200 and it), "the append failed")
        need(send(0) == first, "the immediate repeat got another reply")
        need(all(until(lambda n=n: send(n)[0] == 200) for n in range(1, 1_200)), "a later append failed")
        promised((again := send(0)) == first, f"after 1,199 appends, a repeat got {again}")


run(main)
