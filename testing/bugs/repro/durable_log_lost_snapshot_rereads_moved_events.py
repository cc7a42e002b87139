#!/usr/bin/env python3
"""After the built-in log has lost its snapshot, a skip reads saved events again if compaction has moved them, and names no doubt.

Promise: B1, K9 ("With `--at-most-once`, nothing counts twice") and K12. By docs/guides/log.md, after a missing or unreadable file
a skip goes on "where it stopped".
Cause: `Group::moved` in crates/log/src/builtin/index.rs does not say which run appended a batch, so only the snapshot knows.
`Index::add_file` recovers such a batch without a writer, and `bookmarks::common_prefix` then takes it for new events.
Right: each event counts once, as it does if its batch has not been moved.
"""
from concurrent.futures import ThreadPoolExecutor
from glob import glob
from _durable import *

EVENTS = 4


def files_with(c, text):
    def has(path):
        try:
            return text in open(path, "rb").read()
        except FileNotFoundError:
            return False

    return {path for path in group_files(c) if has(path)}


def append(c, table):
    c.append(table, [{"__time": now_ms(), "of": table}] * EVENTS)


def table_beside_other(c, log):
    """Gives a new table whose one batch is in a file with those of `other`, as appends that arrive together are."""
    with ThreadPoolExecutor(9) as pool:
        for name in (f"moved{attempt}" for attempt in range(10, 50)):
            c.create(name, {"of": "string"}, source={"partitions": 1})
            c.signal(log, signal.SIGSTOP)
            appends = [pool.submit(append, c, table) for table in ["other"] * 4 + [name] + ["other"] * 4]
            time.sleep(0.2)
            c.signal(log, signal.SIGCONT)
            [it.result() for it in appends]
            if files_with(c, name.encode()) <= files_with(c, b'"other"'):
                return name
    raise CannotTell("the tables share no file")


def main():
    with Cluster(*SMALL) as c:
        log = c.role("log")[0]
        for name in ["other", "control"]:
            c.create(name, {"of": "string"}, source={"partitions": 1})
        append(c, "control")
        tables = ["control", table_beside_other(c, log)]
        need(until(lambda: all(count(c, name) == EVENTS for name in tables)), "the events were not saved")

        # Any release does this, such as that of a busy table after its handoff. A drop is quicker, if its events are freed at once.
        c.cli("table", "drop", "other", "--yes")
        c.role("coordinator")[0]["argv"].append("--release-after=0s")
        c.restart(c.role("coordinator")[0])
        need(until(lambda: not files_with(c, b'"other"'), 90, 0.5), "the log did not compact its files")
        pid = log["pid"]
        c.signal(log, signal.SIGKILL)
        until(lambda: has_ended(pid))
        for path in need(glob(f"{log['dir']}/data/**/*.snapshot", recursive=True), "the log has no snapshot"):
            open(path, "w").close()
        c.restart(log)

        for name in tables:
            reason = need(until(lambda: (it := partition(c, name)).get("state") == "stopped" and it), f"{name} did not stop")["reason"]
            c.cli("table", "skip", name, 0, "--at-most-once", "--yes")
            need(until(lambda: try_append(c, [{"__time": now_ms(), "of": "last"}], name)), "the log takes no appends")
            need(until(lambda: count(c, name, "\"of\" = 'last'")), f"{name} did not read on")
            counted = count(c, name, "\"of\" <> 'last'")
            (need if name == "control" else promised)(counted == EVENTS, f"{EVENTS} events of {name} count as {counted}, after: {reason}")


run(main)
