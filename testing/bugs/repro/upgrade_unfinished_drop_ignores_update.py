#!/usr/bin/env python3
"""Until an upgrade is finished, a drop with `If-Match` drops a table whose update commits while the drop is on its way.

Promise: C13, docs/reference/api.md. It is the rest of front_drop_ignores_update_under_way.
Cause: only format 8 has `Op::DropTableIfUnchanged`. Before the finish, the broker alone compares the revision.
Right: if the update is committed first, the drop gets a 409.
"""
import threading
from _upgrade import *
from _durable import SMALL


def main():
    with OldCluster(*SMALL, "--commit-interval", "3s") as c:
        table, replies = c.create("t", {"n": "long"}), {}
        c.create("other", {"n": "long"})
        c.switch(BINARY, c.role("broker"))
        current = {"If-Match": urllib.request.urlopen(f"{c.url}/v1/tables/other").headers["ETag"]}
        dropped = c.call("/v1/tables/other", headers=current, method="DELETE")
        promised(dropped[0] == 200, f"under a leader of the earlier release, a drop got {dropped}")
        c.upgrade(finish=False)
        revision = {"If-Match": urllib.request.urlopen(f"{c.url}/v1/tables/t").headers["ETag"]}
        send = lambda method, body: replies.update({method: c.call("/v1/tables/t", body, headers=revision, method=method)[0]})
        threads = [threading.Thread(target=send, args=it) for it in [("PUT", {**table, "replicas": 1}), ("DELETE", None)]]
        # While the next commit waits for --commit-interval, both requests pass the broker's check.
        need(c.call("/v1/tables/t/loads", {})[0] == 200, "a commit failed")
        for thread in threads:
            thread.start(), thread.join(0.5)
        for thread in threads:
            thread.join()
        need(replies["PUT"] == 200, f"the update got {replies['PUT']}")
        promised(replies["DELETE"] == 409, f"after an update with the same revision, the drop got {replies['DELETE']}")


run(main)
