"""A run of drills: its load, which faults come, and what is checked at the end."""

import collections
import contextlib
import shutil
import threading
import time

from .. import ending, questions, web
from .. import faults as storm_faults
from ..cluster import PEER
from ..episodes.side_table import Breach
from ..nemesis import Nemesis
from ..waiting import poll, wait
from . import faults, workload
from .expiry import ExpiringTable
from .faults import RECOVERY_TIMEOUT_SECONDS
from .topics import Topics

# Files are smaller and garbage goes sooner than in storms, so that a pause can outlast it. It still outlives the longest query.
SETTINGS = """--checkpoint-interval=500ms --merge-after=1s --linger=500ms --release-after=5s --tail-scrub-interval=1s --scrub-pause=50ms
    --repair-grace=4s --release-delay=1s --garbage-grace=20s --rollback-window=15s --load-timeout=15s --snapshot-every=40
    --file-rows=5000 --fan-in=4 --summary-rows=200 --threads=2 --memory=2GiB --allow-unauthenticated-network""".split()
EVIDENCE = ["faults", "changes: load", "changes: replace", "changes: definition", "right answers of kind listing", "right answers by druid-sql",
            "refused: an update that loses or reinterprets a column", "answers from a table whose rows expire"]
TABLES = ["bids", "clicks"]  # While a change to one has an unknown outcome, the other can still be changed.
CLIENTS_PER_BROKER = 2

# `pick` gives the nodes to hit. Under a fault that `is_single`, no query may fail except on a broker that it hits.
# A fault that `awaits_change` strikes just as a change is sent.
Drill = collections.namedtuple("Drill", "name fault pick is_single awaits_change", defaults=[False])


class Drills(Nemesis):
    def __init__(self, run):
        super().__init__(run.cluster, run.record, [], run.fork(), run.spawn)
        self.clients, self.options = run, run.options
        self.has_cuts = self.cluster.network.private and bool(shutil.which("nft"))

    def conduct(self):
        if not self.has_cuts:
            print("NO NETWORK CUTS in this run: they need network namespaces and nftables", flush=True)
        over = threading.Event()
        watcher = self.spawn(self.restart_dead_nodes, over)
        try:
            threads = self.start_clients()
            try:
                self.run(self.options.seconds)
            finally:
                self.clients.stop.set()
            if not poll(lambda: not any(thread.is_alive() for thread in threads), RECOVERY_TIMEOUT_SECONDS):
                self.record.broken("recovers", f"a client is still waiting {RECOVERY_TIMEOUT_SECONDS} s after the last drill")
            self.check_ending()
            self.delete_needed_files()
        finally:
            over.set()
            watcher.join()

    def restart_dead_nodes(self, over):
        """Looks often, since the next kill would hide that a node had ended by itself."""
        while not over.wait(.2):
            for node in self.cluster.nodes:
                process = node.process
                if process and process.poll() is not None and node.process is process:
                    self.record.broken("stays-up", f"{node.name} ended with {process.returncode}: {node.log.read_text()[-300:]}")
                    node.start()

    def start_clients(self):
        """Returns their threads, once every kind of change has been tried without a fault."""
        clients, stop, topics = self.clients, self.clients.stop, None
        wait("every node is ready", lambda: all(map(faults.is_ready, self.cluster.nodes)), RECOVERY_TIMEOUT_SECONDS)
        if self.options.kafka:
            topics = Topics(self.cluster)
        self.tables += [workload.GrowingTable(self.cluster, self.record, name, topics) for name in TABLES]
        threads = [thread for table in self.tables for thread in clients.feed(table, self.options.rate)]
        wait("the cluster is healthy", self.is_healthy, RECOVERY_TIMEOUT_SECONDS)
        changers = [workload.DrillChanger(table, clients.fork()) for table in self.tables]
        threads += [self.spawn(changer.run, stop) for changer in changers]
        threads.append(self.spawn(ExpiringTable(self.cluster, self.record, clients.fork(), "expiring", topics).run, stop))
        threads += [self.spawn(workload.ask, self.tables, host, clients.fork(), stop) for host in self.cluster.brokers * CLIENTS_PER_BROKER]
        wait("every kind of change is tried", lambda: all(changer.has_tried_every_kind for changer in changers), RECOVERY_TIMEOUT_SECONDS)
        return threads

    def deck(self):
        """Every drill that this cluster can have, in a random order."""
        cluster, deck = self.cluster, []
        roles = sorted({node.role for node in cluster.nodes})

        def on_one(fault, role, is_single=True):
            deck.append(Drill(fault.__name__, fault, lambda: [self.pick(role)], is_single))

        def on_all(name, fault, of_roles, is_single=False, awaits_change=False):
            deck.append(Drill(name, fault, lambda: cluster.of(*of_roles), is_single, awaits_change))

        for role in roles:
            for fault in self.simple_faults():
                # There is only one deep storage. Queries go on without it only if the catalog is elsewhere.
                on_one(fault, role, is_single=role != "s3" or self.options.etcd)
            if len(cluster.of(role)) > 1:
                on_all("kill_all", faults.kill, [role])
        for fault in (storm_faults.empty_disk, faults.recent_disk, faults.damage_stopped_disk, faults.damage_running_disk,
                      faults.damage_deep_and_wipe):
            on_one(fault, "server")
        for role in "server", "ingester":
            on_one(faults.drain_and_kill, role)
            on_one(faults.flap, role)
        for role in "broker", "coordinator":
            on_one(faults.damage_catalog_and_kill, role)
            for _ in range(2):
                on_all("kill_all_during_change", faults.kill, [role], awaits_change=True)
        on_all("rolling_restart", faults.rolling_restart, {node.role for node in cluster.baton}, is_single=True)
        on_all("kill_all", faults.kill, roles)
        on_all("kill_all", faults.kill, ["server", "ingester"])
        on_all("empty_all_disks", storm_faults.empty_disk, ["server"])
        deck += [Drill("overlap", lambda cluster, rng, nodes: self.overlap(cluster, rng, nodes, roles), list, False)] * 8
        for _ in range(3 * self.has_cuts):
            deck.append(Drill("split", faults.split, lambda: self.rng.sample(cluster.nodes, len(cluster.nodes) // 2), False))
            on_all("lose_acknowledgement", faults.lose_acknowledgement, ["coordinator"], is_single=True, awaits_change=True)
        if not self.options.short:  # Each of these can take half a minute or more.
            on_all("damage_tail", faults.damage_tail, ["server"])
            for role in "coordinator", "server", "ingester", "broker":
                on_one(faults.long_pause, role)
        deck = [drill for drill in deck if not self.options.only or drill.name in self.options.only.split(",")]
        return self.rng.sample(deck, len(deck))

    def simple_faults(self):
        return [faults.kill, storm_faults.pause] + [faults.isolate, faults.cut_one_way] * self.has_cuts

    def pick(self, role):
        """One node of the role. Where the role has a leader, it is mostly that."""
        nodes, leaders = self.cluster.of(role), []
        if role == "coordinator":
            leader = (self.status() or {}).get("leader")
            leaders = [node for node in nodes if node.name == leader]
        elif role == "etcd":
            leaders = [node for node in nodes if "\netcd_server_is_leader 1" in web.call(node.host, "/metrics", timeout=1, port=PEER)[1]["message"]]
        return self.rng.choice(leaders if leaders and self.rng.random() < .8 else nodes)

    def overlap(self, cluster, rng, nodes, roles):
        """Several simple faults, one soon after the other. Each victim is added to `nodes`, and is picked only once the fault
        before has begun, so that it can be a leader's successor. A node that is picked twice gets two."""
        with contextlib.ExitStack() as under_way:
            chosen = []
            for _ in range(rng.randint(2, 4)):
                node = self.pick(rng.choice(roles + ["server", "ingester", "coordinator"]))
                nodes.append(node)
                fault = rng.choice(self.simple_faults())
                if node.process or fault not in (faults.kill, storm_faults.pause):  # A dead node can only be cut off.
                    under_way.enter_context(faults.during(fault(cluster, rng, [node])))
                    chosen.append(f"{fault.__name__} {node.name}")
                time.sleep(rng.uniform(0, 1.5))
            yield ", ".join(chosen)

    def run(self, seconds):
        """Goes on for that many seconds. Unless the run is short, it also finishes its first deck."""
        end, must_finish_deck = time.monotonic() + seconds, not self.options.short
        while deck := self.deck():
            for drill in deck:
                if time.monotonic() > end and not must_finish_deck:
                    return
                self.perform(drill)
                time.sleep(self.rng.uniform(.5, 1.5))
            must_finish_deck = False

    def perform(self, drill):
        nodes, what, note = drill.pick(), drill.name.replace("_", " "), None
        if drill.awaits_change:
            workload.CHANGE_IS_SENT.clear()
            workload.CHANGE_IS_SENT.wait(10)
            if drill.fault is faults.kill:  # A cut takes about as long to make as a change takes to arrive.
                time.sleep(self.rng.uniform(0, self.rng.choice([.005, .1])))
        start = self.record.now()
        try:
            with faults.during(drill.fault(self.cluster, self.rng, nodes)) as note:
                time.sleep(self.rng.choice([.2, 1, 3, 7]))
        except Breach as breach:
            self.record.broken(breach.promise, f"{what}: {breach}")
        names = [node.name for node in nodes]
        self.record.add("fault", start, what=what, nodes=names, note=note)
        print(f"[{start:.0f} s] {what}: {' '.join(names)}" + f" ({note})" * bool(note), flush=True)
        try:
            wait(f"the cluster is healthy after the drill '{what}'", self.is_healthy, RECOVERY_TIMEOUT_SECONDS)
        finally:
            self.record.add("drill", start, what=what, nodes=names, hosts=[node.host for node in nodes], is_single=drill.is_single)

    def is_healthy(self):
        """Every node is ready and everything has its copies, so that the next fault is the only one."""
        if not all(map(faults.is_ready, self.cluster.nodes)) or not (status := self.status()):
            return False
        partitions = [partition for table in status["tables"] for partition in table["partitions"]]
        return (all(node["state"] == "up" for node in status["nodes"])
                and not any(table["under_replicated"] for table in status["tables"])
                and all(partition["state"] == "reading" and partition["follower"] for partition in partitions))

    def check_ending(self):
        """The cluster settles and counts all that was sent. Then every broker answers, and every row is listed."""
        def is_settled():
            status = self.status()
            return status and status["settled"] and all(table["lag"] == 0 for table in status["tables"])

        time.sleep(2)  # So that `lag` has seen the last events.
        wait("the cluster has settled after the last drill", is_settled, RECOVERY_TIMEOUT_SECONDS)
        for table in self.tables:
            self.check_last_answers(table)
            table.record_definition()
        ending.settle(self)

    def check_last_answers(self, table):
        answers = [table.ask(questions.census(), host, cache=fast, summaries=fast) for host in self.cluster.brokers for fast in (True, False)]
        answers.append(table.ask(questions.listing(table.added_columns)))
        if behind := [answer for answer in answers if answer.get("offsets") != table.sent]:
            had = behind[0].get("offsets") or behind[0]["error"]
            self.record.broken("recovers", f"{table.name} was sent {table.sent}, and a last answer has {had}")

    def delete_needed_files(self):
        """Deletes every copy of half of the segments. Queries must then fail, or be exact for all but the time that they name."""
        start = self.record.now()
        faults.delete_every_copy(self.cluster, self.rng, {file.name for file in storm_faults.segments(self.cluster.deep / "segments")[::2]})
        for table in self.tables:
            for partial in True, False:
                answer = table.ask(questions.census(), cache=False, summaries=False, partial=partial, timeout=workload.QUERY_TIMEOUT_MS)
                if answer.get("complete"):
                    self.record.broken("partial", f"{table.name} gives a complete answer after half of all segments were deleted")
        self.record.add("drill", start, what="delete needed files", nodes=["deep"], hosts=[], is_single=False)
