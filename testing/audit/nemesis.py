"""Decides when each fault happens.

A round has a recovery, a healthy stretch, single faults that users must not notice, the episodes, and a storm of overlapping faults.
"""

import contextlib
import itertools
import threading
import time

from . import clocks, faults, losses, outages, questions, web
from .episodes import (awkward_files, disks, erasure, intruders, kafka_faults, prepared, relational, repeats, replays, retention, roll_up, rot,
                       s3_faults, shaping, tenants)
from .portal import episode as portal
from .together import episode as together
from .waiting import wait

NETWORK = [faults.isolate, faults.one_way, faults.some_links, faults.split]
# The kinds of each episode, by the option that says how many a round has. A kind is a function and its further arguments.
EPISODES = dict(intruders=intruders.KINDS, kafka_faults=kafka_faults.KINDS, s3_faults=s3_faults.KINDS, rot=rot.KINDS,
                retention=retention.KINDS, repeats=repeats.KINDS, roll_ups=roll_up.KINDS, erasures=erasure.KINDS, shaping=shaping.KINDS,
                relational=relational.KINDS, prepared=prepared.KINDS, files=awkward_files.KINDS, replays=replays.KINDS, users=tenants.KINDS,
                portals=portal.KINDS, disk_faults=disks.KINDS, together=together.KINDS)


class Nemesis:
    def __init__(self, cluster, record, tables, rng, spawn):
        self.cluster, self.record, self.tables, self.rng, self.spawn = cluster, record, tables, rng, spawn
        self.busy, self.lock, self.leader = set(), threading.Lock(), None
        common = [faults.kill, faults.kill, faults.pause, faults.pause] + NETWORK * cluster.network.private
        menu = dict(server=common + [faults.terminate, faults.empty_disk, faults.old_disk, faults.damage_disk] * 2,
                    ingester=common * 2 + [faults.terminate, faults.empty_disk], coordinator=common + [faults.terminate],
                    broker=common + [faults.terminate], log=common[1:6], etcd=common, s3=common[1:6], kafka=common[1:6])
        self.deep_cuts = [faults.deep_is_silent, faults.deep_is_unreachable] * bool(cluster.options.outages)
        self.menu = [(fault, role) for role, choices in menu.items() if cluster.of(role) for fault in choices]
        self.menu += [(fault, "deep") for fault in (faults.damage_deep, faults.damage_every_copy, faults.damage_catalog)] * 2
        self.menu += [(fault, role) for role in ("ingester", "server") for fault in self.deep_cuts]
        if cluster.options.disk_faults:
            self.menu += [(faults.lose_mount, role) for role in ("coordinator", "ingester", "server", "broker")] * 2
            self.menu += [(faults.fill_disk, "log"), (faults.fill_disk, "deep"), (faults.fail_reads, "deep")] * 2
        self.menu = [(fault, role) for fault, role in self.menu if cluster.options.only in (None, fault.__name__) and self.is_wanted(fault)]
        self.lengths = [.1, .5] if cluster.options.only else [.1, .5, 1.5, 3, 5, 8]
        self.episodes = {option: self.deal(kinds) for option, kinds in EPISODES.items()}

    def is_wanted(self, fault):
        return fault.__name__ not in self.cluster.options.without

    def deal(self, cards):
        """Yields all the cards in a random order, again and again."""
        while True:
            yield from reversed(self.rng.sample(cards, len(cards)))

    def begin(self, fault, nodes, seconds):
        """Starts a fault, unless one of its nodes has one already. Deep storage counts as a node."""
        names = [node.name for node in nodes] or ["deep"]
        with self.lock:
            if self.busy & set(names):
                return None
            self.busy |= set(names)

        def run(rng):
            start = self.record.now()
            for _ in fault(self.cluster, rng, nodes):
                time.sleep(seconds)
            self.record.add("fault", start, what=fault.__name__.replace("_", " "), nodes=names)
            with self.lock:
                self.busy -= set(names)

        self.notice_deaths(nodes)
        return self.spawn(run, type(self.rng)(self.rng.random()))

    def notice_deaths(self, nodes):
        for node in nodes:
            if node.process and node.process.poll() is not None:
                if node.role in ("etcd", "kraft", "kafka", "s3"):
                    self.record.add("count", counts={f"{node.role} ended by itself": 1})
                else:
                    self.record.broken("stays-up", f"{node.name} ended with {node.process.returncode}: {node.log.read_text()[-300:]}")
                node.start()

    def storm(self, seconds, deck, lengths):
        rng, end, running = self.rng, time.monotonic() + seconds, []
        while time.monotonic() < end:
            fault, role = next(deck)
            nodes = self.cluster.of(role)
            nodes = rng.sample(nodes, min(len(nodes), rng.choice([1, 1, 1, 1, 1, 2, 9])))
            if fault is faults.kill and rng.random() < .03:
                nodes = [node for node in self.cluster.nodes if node.name not in self.busy and node.role != "kraft"]
            if thread := self.begin(fault, nodes, rng.choice(lengths)):
                running.append(thread)
                time.sleep(rng.expovariate(1 / self.cluster.options.gap))
            time.sleep(.02)
        for thread in running:
            thread.join()

    def status(self):
        status, reply = web.call(self.rng.choice(self.cluster.brokers), "/v1/status", timeout=10)
        return status == 200 and reply

    def recover(self):
        """Waits until every node is up, every broker answers, and what had been sent is saved."""
        def all_up():
            self.notice_deaths(self.cluster.nodes)
            status = self.status()
            self.leader = status and status["leader"]
            return (status and all(node["state"] == "up" for node in status["nodes"])
                    and all(p["state"] == "reading" for table in status["tables"] for p in table["partitions"]))

        def caught_up(table, sent, host):
            answer = table.ask(questions.census(), host, cache=False, summaries=False)
            return "offsets" in answer and all(saved >= n for saved, n in zip(answer["offsets"], sent))

        start = self.record.now()
        wait("all nodes are up and all partitions are read", all_up)
        for table in self.tables:
            sent = list(table.sent)
            for host in self.cluster.brokers:
                wait("every broker counts all that was sent", lambda: caught_up(table, sent, host))
        self.record.add("recovery", start)

    def single(self):
        rng = self.rng
        node = rng.choice(self.cluster.of(rng.choice(["server", "server", "ingester", "ingester", "coordinator"])))
        if node.role == "coordinator":
            node = next(other for other in self.cluster.nodes if other.name == self.leader)
        choices = [faults.kill, faults.pause, faults.terminate] + [faults.isolate] * self.cluster.network.private
        choices += dict(server=[faults.empty_disk, faults.old_disk, faults.damage_disk, faults.drain], ingester=[faults.drain]).get(node.role, [])
        start = self.record.now()
        self.begin(rng.choice(choices), [node], rng.uniform(1, 7)).join()
        self.recover()
        self.record.add("period", start, state=f"one {node.role} is down")

    def run_episodes(self):
        for option, kinds in self.episodes.items():
            for episode, *arguments in itertools.islice(kinds, getattr(self.cluster.options, option)):
                if self.is_wanted(episode):
                    episode(self, *arguments)

    def run(self, seconds):
        end, rounds = time.monotonic() + seconds, 0
        deck, kinds_of_outage, blackouts = self.deal(self.menu), self.deal(outages.KINDS), self.deal(outages.BLACKOUTS)
        while time.monotonic() < end:
            self.recover()
            start = self.record.now()
            time.sleep(22 if self.cluster.options.timings and rounds % 3 == 0 else 3)
            self.record.add("period", start, state="healthy")
            self.single()
            if self.cluster.options.timings:
                self.single()
            for _ in range(self.cluster.options.outages):
                outages.outage(self, *next(kinds_of_outage))
            for _ in range(self.cluster.options.blackouts):
                outages.outage(self, *next(blackouts))
            for _ in range(self.cluster.options.losses):
                losses.Loss(self).run()
            self.run_episodes()
            if self.cluster.of("etcd") and rounds % 4 == 1:
                self.begin(faults.replace_member, [self.rng.choice(self.cluster.of("etcd"))], 1).join()
            with contextlib.ExitStack() as beside_the_storm:
                if self.cluster.options.clocks:
                    beside_the_storm.enter_context(clocks.jumping(self))
                if self.cluster.options.s3_faults:
                    beside_the_storm.enter_context(s3_faults.meanwhile(self))
                self.storm(min(45, max(end - time.monotonic(), 20)), deck, self.lengths)
            rounds += 1
            print(f"[{self.record.now():.0f} s] round {rounds} is over", flush=True)
        self.recover()
