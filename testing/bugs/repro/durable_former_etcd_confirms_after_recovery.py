"""An etcd that was taken for lost answers again just after `baton catalog recover`. The running nodes confirm deletions, which are then undone.

Promise: docs/guides/catalog.md, "If etcd is lost": "no confirmed change is undone".
Cause: nodes read who owns deep storage only every 2 s, and the leader confirms a change without reading that again.
Right: each deletion either is refused or holds in the recovered catalog. The nodes may happen to stop first, so there are several tries.
"""
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _durable import SMALL, serve, stop_all
from harness import TESTKIT, Cluster, need, now_ms, promised, run, until

ROWS = 10


def holds(first, pause):
    etcd = json.loads(first.stdout.readline())["etcd"]
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--etcd", etcd) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": n} for n in range(ROWS + 1)])
        new, prefix = serve(c, "etcd")["etcd"], json.loads(Path(c.dir, "c/layout.json").read_text())["etcd_prefix"]

        def delete(n):
            time.sleep(n / 10)
            return c.call("/v1/tables/t/delete", {"where": f"n = {n}"}, timeout=5)[0] == 200

        need(delete(0), "the control was not confirmed")
        os.killpg(first.pid, signal.SIGSTOP)
        time.sleep(pause)
        c.cli("catalog", "recover", "--yes", "--deep-storage", f"{c.dir}/c/deep", "--etcd", new, "--etcd-prefix", prefix)
        os.killpg(first.pid, signal.SIGCONT)
        with ThreadPoolExecutor(ROWS) as pool:
            deleted = [n for n, is_confirmed in enumerate(pool.map(delete, range(1, ROWS)), 1) if is_confirmed]
        stop_all(c)
        for node in c.nodes:
            node["argv"] = [word.replace(etcd, new) for word in node["argv"]]
            c.restart(node)
        rows = need(until(lambda: (got := c.sql("SELECT n FROM t"))[0] == 200 and got[1]["rows"], 60), "the recovered cluster does not answer")
        undone = [n for n in [0, *deleted] if [n] in rows]
        return promised(not undone, f"the confirmed deletions of {undone} are undone")


def main():
    for pause in 0, .7, 1.4:
        first = subprocess.Popen([TESTKIT, "etcd"], stdout=subprocess.PIPE, start_new_session=True)
        try:
            if not holds(first, pause):
                return
        finally:
            os.killpg(first.pid, signal.SIGCONT)
            first.terminate(), first.wait()


run(main)
