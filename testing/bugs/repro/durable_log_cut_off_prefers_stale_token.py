#!/usr/bin/env python3
"""A log that ran without --deep-storage across a restore refuses its own cluster once it is given one that it cannot reach.

Promise: docs/guides/operating.md, of --deep-storage, "The log node does not need it".
Cause: `try_to_join` in cli/src/node/admission.rs went by the folder's identity then, although the log had since noted a newer token.
Right: it takes appends, as it does in the control, before the restore.
"""
import socket
from _durable import *


def main():
    with Cluster(*SMALL) as c, socket.create_server(("127.0.0.1", 0)) as silent:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        (log,) = c.role("log")
        at = log["argv"].index("--deep-storage")
        alone = log["argv"][:at] + log["argv"][at + 2:]
        c.env.update(AWS_ENDPOINT=f"http://127.0.0.1:{silent.getsockname()[1]}", AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1",
                     AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="key")
        cut_off = [*alone, "--deep-storage", "s3://silent/deep"]

        def appends_with(argv):
            log["argv"] = argv
            c.restart(log)
            return until(lambda: try_append(c, events(0, 10)), 20)

        need(appends_with(cut_off), "the control's log takes no appends")
        need(appends_with(alone), "the log takes no appends without deep storage")
        back_up(c)
        need(restore(c).returncode == 0 and until(lambda: try_append(c, events(0, 10)), 30), "the restore failed")
        promised(appends_with(cut_off), "for 20 s after its restart, the log has taken no append")


run(main)
