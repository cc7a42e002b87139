"""An etcd that was taken for lost answers again while `baton catalog recover` is interrupted, or to nodes that have lost deep storage.

Promise: docs/guides/catalog.md, "If etcd is lost": "no confirmed change is undone".
Cause: a second run looked only at the new owner's files, and a node that could not read deep storage confirmed changes all the same.
Right: each deletion either is not confirmed or holds in the recovered catalog.
"""
import json
import os
import signal
import time
from pathlib import Path

from _durable import SMALL, serve, sh, stop_all
from harness import BINARY, Cluster, need, now_ms, promised, run, until


def interrupted(c, deep, recover, confirm_deletions):
    """The command stands still after its search, and is killed as soon as it has replaced the owner."""
    command = c.spawn([BINARY, *recover(deep)])

    def until_written(pattern):
        while not any(Path(deep, "cluster").glob(pattern)) and command.poll() is None:
            time.sleep(.0001)

    until_written("takeovers/*")
    command.send_signal(signal.SIGSTOP)
    confirm_deletions()
    command.send_signal(signal.SIGCONT)
    until_written("owners/*2")
    command.kill(), command.wait()
    done = c.cli(*recover(deep), check=False)
    promised(done.returncode == 0 or "not empty" in done.stderr, f"the second run fails: {done.stderr}")


def failed(c, deep, recover, confirm_deletions):
    """The command fails before it replaces the owner. A second run must either finish, or leave a cluster that takes changes."""
    Path(deep, "cluster/takeovers").touch()
    need(c.cli(*recover(deep), check=False).returncode != 0, "the command did not fail")
    Path(deep, "cluster/takeovers").unlink()
    is_confirming = confirm_deletions()
    if (done := c.cli(*recover(deep), check=False)).returncode != 0:
        promised(is_confirming, f"the catalog confirms nothing, and cannot be replaced: {done.stderr}")
    return done.returncode != 0


def cut_off(c, deep, recover, confirm_deletions):
    sh(f"mkdir {c.dir}/empty {c.dir}/other && mount --bind {deep} {c.dir}/other && mount --make-private {c.dir}/other && mount --bind {c.dir}/empty {deep}")
    c.cli(*recover(f"{c.dir}/other"))
    confirm_deletions()
    export = lambda: c.cli("export", "SELECT n FROM t", f"{c.dir}/rows.csv", check=False)
    promised(until(lambda: export().returncode == 0, 30), f"an export needs deep storage: {export().stderr}")
    stop_all(c)
    sh(f"umount -l {deep} {c.dir}/other")


def check(episode):
    c = Cluster(*SMALL, "--servers", "1", "--ingesters", "1")
    etcd, former = serve(c, "etcd")["etcd"], c.own[-1]
    c.argv += ["--etcd", etcd]
    with c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": n} for n in range(4)])
        new, prefix = serve(c, "etcd")["etcd"], json.loads(Path(c.dir, "c/layout.json").read_text())["etcd_prefix"]
        deleted = []

        def delete(n):
            """A repeat is answered by its receipt, and must not be confirmed sooner than the request itself."""
            for _ in range(2):
                status = c.call("/v1/tables/t/delete", {"where": f"n = {n}"}, headers={"Idempotency-Key": f"delete-{n}"}, timeout=10)[0]
                deleted.extend([n] * (status == 200))
            return n in deleted

        def confirm_deletions():
            os.killpg(former.pid, signal.SIGCONT)
            return delete(1) | delete(2)

        need(delete(0), "the control was not confirmed")
        os.killpg(former.pid, signal.SIGSTOP)
        recover = lambda deep: ["catalog", "recover", "--yes", "--deep-storage", deep, "--etcd", new, "--etcd-prefix", prefix]
        if episode(c, f"{c.dir}/c/deep", recover, confirm_deletions):
            return
        stop_all(c)
        for node in c.nodes:
            node["argv"] = [word.replace(etcd, new) for word in node["argv"]]
            c.restart(node)
        rows = need(until(lambda: (got := c.sql("SELECT n FROM t"))[0] == 200 and got[1]["rows"], 60), "the recovered cluster does not answer")
        undone = sorted({n for n in deleted if [n] in rows})
        promised(not undone, f"{episode.__name__}: the confirmed deletions of {undone} are undone")
        promised(until(lambda: delete(3), 60), f"{episode.__name__}: the recovered cluster confirms no change")


def main():
    for episode in interrupted, failed, cut_off:
        check(episode)


run(main)
