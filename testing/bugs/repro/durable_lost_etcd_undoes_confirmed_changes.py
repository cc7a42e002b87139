"""etcd is lost for good, without a backup. The only way back undid the loads and deletions since the last snapshot.

Promise: docs/guides/catalog.md, "If etcd is lost": `baton catalog recover` loses no confirmed change.
Cause: deep storage had only snapshots, and no command saved the version that the running nodes had.
Right: the changes come back from deep storage or from a node. If neither has them, or etcd is alive, the command refuses.
"""
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

from _durable import SMALL, serve, stop_all
from harness import TESTKIT, Cluster, need, now_ms, promised, run, until

QUERY = "SELECT who, COUNT(*) FROM events GROUP BY 1 ORDER BY 1"


def main():
    first = subprocess.Popen([TESTKIT, "etcd"], stdout=subprocess.PIPE)
    try:
        etcd = json.loads(first.stdout.readline())["etcd"]
        with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--etcd", etcd) as c:
            deep, prefix = f"{c.dir}/c/deep", json.loads(Path(c.dir, "c/layout.json").read_text())["etcd_prefix"]

            def has(*people):
                return until(lambda: (got := c.sql(QUERY, max_lag_ms=0))[0] == 200 and got[1]["rows"] == [[it, 1] for it in people], 60)

            def replace(former, person):
                c.load("events", [{"__time": now_ms(), "who": person}])
                c.cli("table", "delete", "events", "--where", f"who = '{former}'", "--yes")

            def recover(into, *flags):
                return c.cli("catalog", "recover", "--yes", "--deep-storage", deep, "--etcd", into, "--etcd-prefix", prefix, *flags, check=False)

            def start_on(new):
                stop_all(c)
                for node in c.nodes:
                    node["argv"] = [word.replace(etcd, new) for word in node["argv"]]
                    c.restart(node)
                return new

            def new_etcd():
                return serve(c, "etcd")["etcd"], c.own[-1]

            def lose(process):
                os.killpg(process.pid, signal.SIGKILL)

            c.create("events", {"who": "string"})
            c.load("events", [{"__time": now_ms(), "who": "ann"}])
            c.append("events", [{"__time": now_ms(), "who": "streamed"}])
            need(has("ann", "streamed"), "the rows did not arrive")
            address, second = new_etcd()
            done = recover(address)
            promised("not lost" in done.stderr, f"a living catalog was replaced: {done.stderr}")

            # Only the running nodes have the changes.
            replace("ann", "bob")
            first.terminate(), first.wait()
            shutil.rmtree(f"{deep}/commits")
            promised((done := recover(address)).returncode == 0, f"nodes have the changes: {done.stderr}")
            promised("not empty" in recover(address).stderr, "a recovered catalog was replaced")
            etcd = start_on(address)
            promised(has("bob", "streamed"), f"from the nodes, the table has {c.sql(QUERY)}")

            # Only deep storage has them, and everything stops as soon as the last is confirmed.
            address, _ = new_etcd()
            replace("bob", "cyd")
            stop_all(c), lose(second)
            shutil.move(f"{deep}/commits", f"{c.dir}/aside")
            promised("--allow-lost-changes" in (done := recover(address)).stderr, f"lost changes are not named: {done.stderr}")
            shutil.move(f"{c.dir}/aside", f"{deep}/commits")
            promised((done := recover(address)).returncode == 0, f"deep storage has the changes: {done.stderr}")
            etcd = start_on(address)
            promised(has("cyd", "streamed"), f"from deep storage, the table has {c.sql(QUERY)}")
            c.append("events", [{"__time": now_ms(), "who": "zoe"}])
            promised(has("cyd", "streamed", "zoe"), f"ingestion does not go on: {c.sql(QUERY)}")
    finally:
        first.terminate(), first.wait()


run(main)
