"""Faults. Each is a generator: up to its `yield` it breaks something, and after it, it undoes that.

A `single` fault is one under which the documents promise that no query fails, except on a broker that it hits.
"""

import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

from cluster import NODES, PATIENCE
from network import WAYS
from record import until

REPAIR_PATIENCE = 60
# Who calls whom, from docs/guides/operating.md.
CALLS = {
    "broker": ["coordinator", "server", "ingester", "log", "kafka", "etcd", "s3"],
    "coordinator": ["coordinator", "server", "log", "kafka", "etcd", "s3"],
    "ingester": ["coordinator", "log", "kafka", "s3"],
    "server": ["coordinator", "s3"],
    "log": ["coordinator"], "etcd": ["etcd"], "kafka": [], "s3": [],
}  # fmt: skip
CALLED_BY = {role: [caller for caller in CALLS if role in CALLS[caller]] for role in CALLS}


def damage(rng, file):
    """Flips a bit of a file in place, or cuts it short. Returns what it held, or None if it has gone."""
    try:
        with open(file, "r+b") as handle:
            good = handle.read()
            at = rng.randrange(len(good))
            if rng.random() < 0.3:
                handle.truncate(at)
            else:
                handle.seek(at)
                handle.write(bytes([good[at] ^ 1 << rng.randrange(8)]))
            return good
    except (FileNotFoundError, ValueError):
        return None


def content(file):
    try:
        return file.read_bytes()
    except FileNotFoundError:
        return None


def is_of_stream(file):
    """Whether its footer (docs/reference/segment-format.md) names the column of offsets, which the files of loads do not have."""
    data = content(file) or b""
    footer = int.from_bytes(data[-20:-16], "little")
    return b"__offset" in data[-20 - footer : -20]


def segments(server):
    return sorted((server.dir / "data/segments").glob("*.seg"))


class Faults:
    def __init__(self, workload, options):
        self.cluster, self.record, self.rng = workload.cluster, workload.record, workload.random("faults")
        self.options, self.network, self.changing = options, workload.cluster.network, workload.changing
        self.count, self.hit, self.notes, self.damaged_snapshot = 0, [], [], None

    def deck(self):
        """Every fault that this cluster can have, as (single, fault, arguments), shuffled."""
        roles = sorted({process.role for process in self.cluster.processes})
        on_one = [self.kill, self.pause] + ([self.isolate, self.cut_one_way] if self.network else [])
        # The only deep storage is no single node of many. If the catalog is elsewhere, queries go on without it.
        cards = [(role != "s3" or self.options.catalog == "etcd", fault, role) for role in roles for fault in on_one]
        cards += [(True, fault, "server") for fault in (self.wipe, self.old_disk, self.damage_disk, self.damage_live)]
        cards += [(True, self.drain, "server"), (True, self.drain, "ingester"), (True, self.damage_deep)]
        cards += [(True, self.damage_catalog, "broker"), (True, self.damage_catalog, "coordinator")]
        cards += [(True, self.rolling_restart), (True, self.flap, "server"), (True, self.flap, "ingester")]
        cards += [(False, self.kill_all, role) for role in roles if len(self.cluster.of(role)) > 1]
        cards += [(False, self.kill_all, *roles), (False, self.kill_all, "server", "ingester"), (False, self.wipe_all)]
        if not self.options.short:  # Each of these can take half a minute or more.
            cards += [(False, self.damage_tail)] + [(True, self.long_pause, role) for role in NODES]
        cards += [(False, self.ambush, role) for role in ("coordinator", "broker")] * 2
        cards += [(False, self.overlap, on_one, roles)] * 8
        cards += [(False, self.split), (True, self.lose_acknowledgement)] * 3 if self.network else []
        cards = [card for card in cards if self.options.only in card[1].__name__ + " " + str(card[2:3])]
        self.rng.shuffle(cards)
        return cards

    def run(self, enough):
        while True:
            for single, fault, *arguments in self.deck():
                if enough(self.count) or not self.inject(single, fault, arguments):
                    return
                time.sleep(self.rng.uniform(0.5, 1.5))

    def inject(self, single, fault, arguments):
        start, self.hit, self.notes = self.record.now(), [], []
        with contextmanager(fault)(*arguments):
            time.sleep(self.rng.choice([0.2, 1, 3, 7]))
        undone = self.record.now()
        healed = until(PATIENCE, self.healthy)
        hit = sorted({process.name for process in self.hit})
        name = fault.__name__
        self.record.add("fault", start, name=name, single=single, hit=hit, notes=self.notes, undone=undone)
        print(f"{start:7.1f} s  {name} {' '.join(hit)} {'; '.join(self.notes)}", flush=True)
        if not healed:
            self.problem("recovery", f"not healthy {PATIENCE} s after {name}: {self.cluster.status()}")
        self.count += 1
        return healed

    def healthy(self):
        """Every process is ready and every segment has its copies, so that the next fault is a single one."""
        if not all(process.ready() for process in self.cluster.processes) or not (status := self.cluster.status()):
            return False
        partitions = [partition for table in status["tables"] for partition in table["partitions"]]
        return (
            all(node["state"] == "up" for node in status["nodes"])
            and all(table["under_replicated"] == 0 for table in status["tables"])
            and all(partition["state"] == "reading" and partition["follower"] for partition in partitions)
        )

    def problem(self, check, text):
        self.record.add("problem", self.record.now(), check=check, text=text)

    def pick(self, role):
        leader = role in ("coordinator", "etcd") and self.rng.random() < 0.8 and self.cluster.leader(role)
        self.hit.append(leader or self.rng.choice(self.cluster.of(role)))
        return self.hit[-1]

    def while_down(self, processes):
        for process in processes:
            process.signal(signal.SIGSTOP)  # So that they all end at one instant.
        for process in processes:
            process.stop()
        yield
        for process in self.rng.sample(processes, len(processes)):
            process.start()

    def kill(self, role):
        yield from self.while_down([self.pick(role)])

    def kill_all(self, *roles):
        self.hit += self.cluster.of(*roles)
        yield from self.while_down(self.cluster.of(*roles))

    def ambush(self, role):
        """Strikes a whole role while a change is under way, so that its outcome is unknown."""
        self.changing.clear()
        self.changing.wait(10)
        time.sleep(self.rng.uniform(0, self.rng.choice([0.005, 0.1])))
        yield from self.kill_all(role)

    def lose_acknowledgement(self):
        """The coordinators' replies to brokers are lost just as a change is sent, so it is made and then repeated."""
        self.hit += self.cluster.of("coordinator")
        self.changing.clear()
        self.changing.wait(10)
        calls = [(broker, node) for broker in self.cluster.of("broker") for node in self.hit]
        yield from self.while_cut(calls, ["replies lost"])

    def flap(self, role):
        node = self.pick(role)
        for _ in range(4):
            node.stop()
            node.start()
            time.sleep(self.rng.uniform(0, 1))
        yield

    def pause(self, role):
        process = self.pick(role)
        process.signal(signal.SIGSTOP)
        yield
        process.signal(signal.SIGCONT)

    def long_pause(self, role):
        """For longer than garbage is kept and loads stay open."""
        with contextmanager(self.pause)(role):
            time.sleep(22)
            yield

    def rolling_restart(self):
        for node in self.cluster.of("log", *NODES):
            self.hit.append(node)
            if (status := node.stop(signal.SIGTERM)) != 0:
                self.problem("crashes", f"{node.name} ended with {status} on SIGTERM")
            node.start()
            until(PATIENCE, node.ready)
        yield

    def drain(self, role):
        node = self.pick(role)
        self.command("node", "drain", node.name, f"--wait={PATIENCE}s")
        yield from self.while_down([node])
        self.command("node", "undrain", node.name)

    def command(self, *words):
        url = f"--url=http://127.0.0.1:{self.cluster.of('broker')[0].http}"
        result = subprocess.run([self.cluster.baton, *words, url], capture_output=True, text=True)
        if result.returncode:
            self.problem("recovery", f"baton {' '.join(words)}: {result.stderr}")

    def with_disks(self, servers, spoil):
        for server in servers:
            server.stop()
            spoil(server)
        yield
        for server in servers:
            server.start()

    def wipe(self, role):
        yield from self.with_disks([self.pick(role)], lambda server: shutil.rmtree(server.dir))

    def wipe_all(self):
        self.hit += self.cluster.of("server")
        yield from self.with_disks(self.cluster.of("server"), lambda server: shutil.rmtree(server.dir))

    def old_disk(self, role):
        node, old = self.pick(role), self.cluster.dir / "old-disk"
        node.signal(signal.SIGSTOP)
        shutil.copytree(node.dir, old)
        node.signal(signal.SIGCONT)
        time.sleep(4)
        yield from self.with_disks([node], lambda _: (shutil.rmtree(node.dir), old.rename(node.dir)))

    def spoil(self, server):
        for file in segments(server):
            if self.rng.random() < 0.5:
                damage(self.rng, file)

    def damage_disk(self, role):
        yield from self.with_disks([self.pick(role)], self.spoil)

    def damage_live(self, role):
        self.spoil(self.pick(role))
        yield

    def damage_deep(self):
        """Damages files in deep storage, and wipes one of the two servers that have a good copy."""
        wiped = self.pick("server")
        elsewhere = {file.name for server in self.cluster.of("server") if server != wiped for file in segments(server)}
        names = [file.name for file in segments(wiped) if file.name in elsewhere]
        files = [self.cluster.deep / "segments" / name for name in self.rng.sample(names, min(5, len(names)))]
        with self.damaged_until_repair(files):
            yield from self.with_disks([wiped], lambda server: shutil.rmtree(server.dir))

    def damage_tail(self):
        """Without servers there are no jobs and no handoffs, so a new file is a tail's, which ingesters have, or a
        load's, which nobody has."""
        folder = self.cluster.deep / "segments"
        with contextmanager(self.kill_all)("server"):
            before = set(folder.glob("*.seg"))

            def newest():
                return sorted(filter(is_of_stream, set(folder.glob("*.seg")) - before))[-8:]

            time.sleep(2)
            if not (files := until(PATIENCE, newest) or []):
                self.problem("repair", f"no file of a tail was written in {PATIENCE} s, so none could be damaged")
            time.sleep(1)
            with self.damaged_until_repair(files):
                yield

    @contextmanager
    def damaged_until_repair(self, files):
        good = {file: damage(self.rng, file) for file in files}
        self.notes += [file.name for file in files[:1]]
        yield

        def damaged():  # A file that has gone was garbage: if it was not, queries show it.
            return [file.name for file in files if content(file) not in (good[file], None)]

        if not until(REPAIR_PATIENCE, lambda: not damaged()):
            self.problem("repair", f"still damaged in deep storage after {REPAIR_PATIENCE} s: {damaged()}")

    def damage_catalog(self, role):
        """Damages one of each commit's two copies and one of the two snapshots, then makes a node read them."""
        for copy in sorted((self.cluster.deep / "sequence/commits").glob("*.commit")):
            victim = copy if int(copy.stem) % 2 else copy.with_suffix(".claim")
            if int(copy.stem) % 3:
                damage(self.rng, victim)
            else:
                victim.unlink(missing_ok=True)
        snapshots = sorted((self.cluster.deep / "catalog/snapshots").glob("[0-9]*"))[-2:]
        if len(snapshots) == 2 and self.damaged_snapshot not in snapshots:
            self.damaged_snapshot = snapshots[-1]
            damage(self.rng, snapshots[-1])
        yield from self.kill(role)

    def while_cut(self, calls, ways=tuple(WAYS)):
        way = self.rng.choice(ways)
        self.notes.append(way)
        heal = self.network.cut(calls, way)
        yield
        heal()

    def isolate(self, role):
        one = self.pick(role)
        calls = [call for other in self.cluster.processes for call in ((one, other), (other, one))]
        yield from self.while_cut(calls, ("requests lost", "reset"))

    def cut_one_way(self, role):
        """The calls of one process, or those to it: with all its peers, those of one role, or a single one."""
        one, outward = self.pick(role), bool(CALLS[role]) and (not CALLED_BY[role] or self.rng.random() < 0.5)
        peers = [other for other in self.cluster.processes if other.role in (CALLS if outward else CALLED_BY)[role]]
        others = self.rng.choice([peers, self.cluster.of(self.rng.choice(peers).role), [self.rng.choice(peers)]])
        self.notes.append(f"calls {'to' if outward else 'from'} {' '.join(other.name for other in others)}")
        yield from self.while_cut([(one, other) if outward else (other, one) for other in others])

    def split(self):
        side = self.rng.sample(self.cluster.processes, len(self.cluster.processes) // 2)
        self.hit += side
        calls = [(a, b) for a in side for b in self.cluster.processes if b not in side]
        yield from self.while_cut(calls + [(b, a) for a, b in calls if self.rng.random() < 0.8])

    def overlap(self, faults, roles):
        with ExitStack() as stack:
            for _ in range(self.rng.randint(2, 4)):
                fault = self.rng.choice(faults)
                stack.enter_context(contextmanager(fault)(self.rng.choice(roles + ["server", "ingester", "coordinator"])))
                self.notes.append(f"{fault.__name__} {self.hit[-1].name}")
                time.sleep(self.rng.uniform(0, 1.5))
            yield
