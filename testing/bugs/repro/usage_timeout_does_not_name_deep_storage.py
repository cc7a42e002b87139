"""While deep storage hangs, a query of `sys.usage` runs into its deadline, and is told to narrow itself or to ask for an estimate.

Promise: docs/guides/usage.md: `sys.usage` is at most two minutes behind. An error should name its cause.
Cause: the query waits for the other brokers' rows in deep storage, and gets the usual message of a deadline.
Right: it is answered, or its error names deep storage.
"""
import json
import signal
import subprocess

from _durable import SMALL, serve
from harness import TESTKIT, Cluster, need, promised, run

QUERY = "SELECT SUM(queries) FROM sys.usage"


def main():
    c = Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--usage-interval", "1s", "--deep-storage", "s3://baton/deep")
    c.argv += ["--etcd", serve(c, "etcd")["etcd"]]
    s3 = c.spawn([TESTKIT, "s3", f"{c.dir}/s3"], stdout=subprocess.PIPE)
    c.env.update(json.loads(s3.stdout.readline())["env"])
    with c:
        need(c.sql(QUERY)[0] == 200, "sys.usage cannot be read")
        s3.send_signal(signal.SIGSTOP)
        for _ in range(3):
            status, reply = c.sql(QUERY, timeout_ms=2_000)
            promised(status == 200 or "deep storage" in reply["message"], f"sys.usage got {status} {reply}")


run(main)
