"""Another cluster is started on the storage of the one under test, by a wrong address or to rehearse a restore.

It reaches S3 through a proxy of its own, which shows whatever it writes or deletes. Its garbage collection is in a hurry.
"""

import itertools
import re
import shutil
import subprocess
import time

from .. import questions, web
from ..cluster import HTTP, PEER, Node
from ..s3_proxy import S3Proxy
from ..waiting import wait
from .side_table import COLUMNS, definite

ROLES = ["log", "coordinator", "ingester", "server", "broker"]
SECONDS = 25
NUMBERS = itertools.count()


class Intruder:
    def __init__(self, nemesis):
        self.nemesis, self.cluster, self.number = nemesis, nemesis.cluster, next(NUMBERS)
        self.nodes = {role: Node(self.cluster, f"intruding-{role}", self.number, self.cluster.spare_host(role)) for role in ["etcd", *ROLES]}

    def own_etcd(self, restored):
        """Starts an etcd that is empty, or has the live one's keys as of one moment, as a restored backup has. Returns the flag that names it."""
        node = self.nodes["etcd"]
        node.argv = self.cluster.etcd(node, [node])
        node.start()
        wait("the second etcd is up", lambda: web.call(node.host, "/health", timeout=2, port=PEER)[0] == 200)
        if restored:
            all_keys = dict(key="AA==", range_end="AA==")  # A zero byte, in Base64.
            live = self.cluster.of("etcd")[0].host
            for entry in wait("the live etcd is read", lambda: web.call(live, "/v3/kv/range", all_keys, port=PEER)[1].get("kvs")):
                copy = dict(key=entry["key"], value=entry.get("value", ""))
                wait("a key is copied", lambda: web.call(node.host, "/v3/kv/put", copy, port=PEER)[0] == 200)
        return ["--etcd", f"{node.host}:{PEER}"]

    def run(self, what, flags):
        cluster, record, start = self.cluster, self.nemesis.record, self.nemesis.record.now()
        proxy = S3Proxy(cluster, f"intruding-s3-proxy-{self.number}", PEER + 10)
        try:
            proxy.start()
            for role in ROLES:
                node = self.nodes[role]
                node.argv = ["env", f"AWS_ENDPOINT_URL={proxy.url}", cluster.options.baton, "node", role, "--name", f"{role}-0", "--dir", node.dir,
                             "--listen", f"{node.host}:{PEER}", "--http", f"{node.host}:{HTTP}", *flags,
                             "--coordinators", f"{self.nodes['coordinator'].host}:{PEER}", "--log", f"{self.nodes['log'].host}:{PEER}",
                             "--garbage-grace=1s", "--snapshot-every=5", "--threads=1", "--memory=1GiB", "--allow-unauthenticated-network"]
                node.start()
            made = self.use()
        finally:
            for node in self.nodes.values():
                node.stop()
                shutil.rmtree(node.dir)
            proxy.stop()
        record.add("fault", start, what=what, nodes=["deep"])
        changes = [line for line in proxy.said() if re.match(r"changed (\w+ /baton/deep/|POST /baton/?\?delete)", line)]
        if changes or made:
            record.broken("own-storage", f"{what} made {made} tables, and {len(changes)} changes to the storage, such as {changes[-3:]}")
        elif not re.search("--deep-storage|--etcd", said := self.nodes["coordinator"].log.read_text()):
            record.broken("own-storage", f"{what} did not say which setting is wrong: {said[-300:]}")
        self.nemesis.recover()
        record.add("period", start, state="another cluster is on the same storage", fresh=True)

    def use(self):
        """Tries to make tables, as the other cluster's user would. Returns how many were made."""
        end, made = time.monotonic() + SECONDS, 0
        while time.monotonic() < end:
            status, _ = web.call(self.nodes["broker"].host, "/v1/tables", dict(name=f"theirs{self.number}_{made}", columns=COLUMNS), timeout=2)
            made += status in (200, 201)
            time.sleep(1)
        return made


def own_etcd(nemesis, restored):
    intruder = Intruder(nemesis)
    what = "a restored copy of the catalog" if restored else "a cluster with another etcd"
    intruder.run(what, ["--deep-storage", "s3://baton/deep", *intruder.own_etcd(restored)])


def shared_etcd(nemesis, what, flags):
    Intruder(nemesis).run(what, ["--etcd", nemesis.cluster.addresses("etcd"), *flags])


def take_over(nemesis):
    """A restored copy is made the owner while the cluster runs. The nodes must stop, and with the new catalog answer as before.
    Versions may go back, as after any restore, so this comes last and its answers are not for the judge."""
    cluster, record, intruder = nemesis.cluster, nemesis.record, Intruder(nemesis)
    owners = cluster.of("coordinator", "ingester", "server", "broker")

    def censuses():
        queries = [questions.sql(table.name, questions.census(order=[[0, False]])) for table in nemesis.tables]
        return [definite(cluster, "/v1/sql", dict(query=query, cache=False))[1].get("rows") for query in queries]

    before = censuses()
    try:
        flags = intruder.own_etcd(restored=True)
        ran = subprocess.run([cluster.options.baton, "catalog", "take-over", "--deep-storage", "s3://baton/deep", *flags, "--yes"],
                             capture_output=True, text=True, env=cluster.env)
        if ran.returncode:
            return record.broken("own-storage", f"a restored catalog cannot take over: {ran.stderr[-300:]}")
        record.add("fault", what="a restored catalog takes over", nodes=["deep"])
        wait("the former owner's nodes have stopped", lambda: all(node.process.poll() is not None for node in owners), 60)
        for node in cluster.baton:
            node.stop()
            node.argv[node.argv.index("--etcd") + 1] = flags[1]
            node.start()
        if (after := censuses()) != before:
            record.broken("no-loss", f"before the takeover {before}, and after it {after}")
    finally:
        intruder.nodes["etcd"].stop()


KINDS = [(own_etcd, False), (own_etcd, True),
         (shared_etcd, "a cluster with another prefix in etcd", ["--deep-storage", "s3://baton/deep", "--etcd-prefix", "other"]),
         (shared_etcd, "a cluster with other deep storage", ["--deep-storage", "s3://baton/other"])]
