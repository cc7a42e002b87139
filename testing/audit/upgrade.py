"""A rolling upgrade from an older binary, a rollback, and the upgrade again. No query may fail meanwhile.

Once the upgrade is finished, the tables that the old binary made get options that only the new one knows, and the episodes run.
"""

import signal
import subprocess
import threading
import time

from . import web
from .episodes import shaping_model
from .episodes.side_table import definite
from .nemesis import Nemesis
from .waiting import wait

EVIDENCE = ["faults: upgrade", "faults: rollback", "answers while upgrading", "right answers with new functions"]
# Two ways to count the same rows. The first is to use functions that the last release lacks, if there are any.
NEW_FUNCTIONS = """SELECT COUNT(*) FILTER (WHERE ARRAY_CONTAINS(STRING_TO_ARRAY(CAST(w AS VARCHAR), ','), '1')), COUNT(*) FILTER (WHERE w = 1)
    FROM {} WHERE __time >= NOW() - INTERVAL '1' MINUTE"""
# The zone's rules have changed since the last release. All nodes must keep to the old ones until the finish.
LOCAL_TIME = "SELECT TIME_FORMAT(TIMESTAMP '2027-01-05 07:30:00Z', 'HH:mm', 'America/Vancouver')"
PROBE_SECONDS = .2


class Upgrader(Nemesis):
    def run(self, seconds):
        options = self.cluster.options
        self.pause = seconds / (3 * len(self.cluster.baton))
        self.recover()
        start, first_format, over = self.record.now(), self.current()["format"], threading.Event()
        self.first_local_time = self.local_time(self.cluster.brokers[0])
        balancer = self.spawn(self.balance, over)
        try:
            self.roll("upgrade", options.baton)
            self.roll("rollback", options.upgrade_from)
            self.roll("upgrade", options.baton, before_the_last=self.require_unfinished)
            if self.current()["format"] != first_format:
                self.record.broken("upgrade", "the cluster's format has changed before the upgrade was finished")
            self.require_known_options()
            self.require(self.finish(), 0, "finished")
            self.cluster.is_upgrading = False
            self.require_local_time("00:30")
            if self.current()["format"] != first_format:
                self.require_old_binary_refused()
            time.sleep(self.pause)
            self.record.add("period", start, state="upgrading", always=True)
        finally:
            over.set()
            balancer.join()
        self.recover()
        self.run_episodes()
        self.recover()

    def current(self):
        return wait("a broker gives the status", self.status)

    def balance(self, over):
        """Takes brokers out of rotation while they are not ready, as a load balancer does."""
        hosts = [node.host for node in self.cluster.of("broker")]
        while not over.wait(PROBE_SECONDS):
            self.cluster.brokers = [host for host in hosts if web.call(host, "/ready", timeout=10)[0] == 200] or hosts
        self.cluster.brokers = hosts

    def roll(self, what, binary, before_the_last=lambda: None):
        """Restarts every node with `binary`, in any order, each once the one before is ready."""
        nodes = self.rng.sample(self.cluster.baton, len(self.cluster.baton))
        for node in nodes:
            if node is nodes[-1]:
                before_the_last()
            start = self.record.now()
            self.restart(node, binary)
            self.await_ready(node)
            self.record.add("fault", start, what=what, nodes=[node.name])
            self.require_new_functions()
            self.require_local_time(self.first_local_time)
            time.sleep(self.pause)
        print(f"[{self.record.now():.0f} s] the {what} of every node is over", flush=True)

    def restart(self, node, binary):
        if code := node.stop(signal.SIGTERM):
            self.record.broken("upgrade", f"{node.name} ended with {code} after SIGTERM")
        node.argv[0] = binary
        node.start()

    def await_ready(self, node):
        def is_ready():
            self.notice_deaths(self.cluster.nodes)
            return web.call(node.host, "/ready")[0] == 200 and (node.role != "broker" or node.host in self.cluster.brokers)
        wait(f"{node.name} is ready", is_ready)

    def finish(self):
        url = f"http://{self.rng.choice(self.cluster.brokers)}:{web.HTTP}"
        return subprocess.run([self.cluster.options.baton, "upgrade", "finish", "--url", url], capture_output=True, text=True, env=self.cluster.env)

    def require(self, ran, code, words):
        if ran.returncode != code or words not in ran.stdout + ran.stderr:
            self.record.broken("upgrade", f"{ran.args[1:3]} ended with {ran.returncode}, not {code} and {words!r}: {ran.stdout}{ran.stderr}")

    def require_unfinished(self):
        """One node still runs the old binary."""
        if self.current()["upgrading"]:
            self.require(self.finish(), 1, "still runs")

    def require_new_functions(self):
        """An upgraded broker must answer, whichever binary the other nodes run."""
        for broker in self.cluster.of("broker"):
            if broker.argv[0] == self.cluster.options.baton:
                status, reply = web.call(broker.host, "/v1/sql", dict(query=NEW_FUNCTIONS.format(self.tables[0].name), cache=False))
                if status == 200 and len(set(reply["rows"][0])) == 1:
                    self.record.add("count", counts={"right answers with new functions": 1})
                elif status != 429:
                    self.record.broken("upgrade", f"a query with new functions got {status} {reply} from {broker.name}")

    def local_time(self, host: str) -> str:
        def ask() -> str | None:
            status, reply = web.call(host, "/v1/sql", {"query": LOCAL_TIME})
            return None if status == 429 else reply["rows"][0][0] if status == 200 else f"{status} {reply}"
        return wait("a broker gives the local time", ask)

    def require_local_time(self, right: str) -> None:
        for broker in self.cluster.of("broker"):
            if (given := self.local_time(broker.host)) != right:
                self.record.broken("upgrade", f"{broker.name} gives {given} as a time in Vancouver, not {right}")

    def require_known_options(self):
        """Every node runs the new binary, but could still go back. A table may have the options that the old one knows."""
        status, reply = definite(self.cluster, "/v1/tables", dict(name="early", **shaping_model.Definition().table_file()))
        if status not in (200, 201):
            self.record.broken("upgrade", f"a table that shapes its records got {status} {reply} before the finish")

    def require_old_binary_refused(self):
        for role in "server", "ingester", "coordinator":
            node = self.rng.choice(self.cluster.of(role))
            self.restart(node, self.cluster.options.upgrade_from)
            wait(f"{node.name} stops, since its binary is too old", lambda: node.process.poll() is not None)
            if "too old for its cluster" not in node.log.read_text().splitlines()[-1]:
                self.record.broken("upgrade", f"{node.name} did not say that it is too old: {node.log.read_text()[-300:]}")
            node.argv[0] = self.cluster.options.baton
            node.start()
            self.await_ready(node)
            self.record.add("count", counts={"old binaries refused after the upgrade": 1})
