#!/usr/bin/env python3
"""While a segment is lost, the dry run of a shorter retention or `keep.raw` gets 503, so the console cannot make that change.

Promise: docs/guides/console.md, a table's settings can be changed there. The command goes on without a count, and the console stops at the error.
Cause: `update` in api/src/http/tables.rs fails with its count.
Right: the dry run says that the count is unknown, as that of a deletion does, and the change is made once it is confirmed.
"""
import glob
from harness import *


def main():
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        table = c.create("t", {"v": "long"}, summaries=[{"by": ["v"], "aggregates": ["COUNT(*)"]}])
        c.load("t", [{"__time": now_ms() - 100 * DAY - v * HOUR, "v": v} for v in range(100)])
        [c.signal(server, signal.SIGKILL) for server in c.role("server")]
        [os.remove(file) for file in glob.glob(f"{c.dir}/c/deep/segments/*")]
        [c.restart(server, wipe=True) for server in c.role("server")]
        need(until(lambda: c.sql("SELECT SUM(v) FROM t")[1].get("code") == "missing_data"), "the segment is not lost")
        put = lambda options, **change: c.call(f"/v1/tables/t?{options}", {**table, **change}, method="PUT")
        for field, change in [("rows", {"retention": "102d"}), ("rolled_up_rows", {"keep": {"raw": "102d"}})]:
            status, reply = put("dry_run=true", **change)
            promised(status == 200 and reply[field] != 0, f"the dry run of {change} gets {status} {reply}")
        promised(put("", retention="30d")[0] == 409, "a shorter retention needs no confirmation")
        promised(put("confirm=true", retention="30d")[0] == 200, "a shorter retention is refused")


run(main)
