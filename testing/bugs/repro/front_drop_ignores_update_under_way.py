#!/usr/bin/env python3
"""A drop with `If-Match` drops a table that has been updated since that revision, if the update commits while the drop is on its way.

Promise: C13, docs/reference/api.md, "If you send that in `If-Match`, the update gets a 409 if the table has been updated since ... A drop takes it too."
Cause: `drop` in api/src/http/changes.rs checks the revision on the broker, and `Op::DropTable` carries none.
Right: if the update is committed first, the drop gets a 409.
"""
import threading
from _durable import *


def attempt(c, name, is_at_once):
    """The replies to an update and to a drop, which name the same revision."""
    table, replies = c.create(name, {"n": "long"}), {}
    revision = {"If-Match": urllib.request.urlopen(f"{c.url}/v1/tables/{name}").headers["ETag"]}
    send = lambda method, body: replies.update({method: c.call(f"/v1/tables/{name}", body, headers=revision, method=method)})
    threads = [threading.Thread(target=send, args=it) for it in [("PUT", {**table, "replicas": 1}), ("DELETE", None)]]
    # While the next commit waits for --commit-interval, both requests pass the broker's check.
    need(c.call(f"/v1/tables/{name}/loads", {})[0] == 200, "a commit failed")
    for thread in threads:
        thread.start(), thread.join(0.5 if is_at_once else None)
    for thread in threads:
        thread.join()
    return replies["PUT"], replies["DELETE"]


def main():
    with Cluster(*SMALL, "--commit-interval", "1500ms") as c:
        need([code for code, _ in attempt(c, "control", False)] == [200, 409], "the control's drop was not refused")
        for turn in range(4):
            update, drop = attempt(c, f"t{turn}", True)
            if not promised((update[0], drop[0]) != (200, 200), f"an update and a drop with one revision got {update} and {drop}"):
                return


run(main)
