"""Deep storage loses files for good, and Baton must restore them. The audit does so only after a breach, so that the run can go on,
and for rejected events, which Baton does not promise to restore.

No fault harms a disk while a file is lost. So once the loss is made, only Baton can destroy the last good copy.
"""

import collections
import contextlib
import time

from . import faults, web
from .waiting import wait

# A server that saw a good file in deep storage just before the loss may delete its own copy within this many seconds.
RACE_SECONDS = 1
LISTING = "SELECT segment, servers FROM sys.segments"
# The last bytes of a segment, and so of a pack of checkpoints.
SEGMENT_MAGIC = b"BSEG"


def read(file):
    with contextlib.suppress(FileNotFoundError):
        return file.read_bytes()


class Loss:
    def __init__(self, nemesis):
        self.nemesis, self.cluster, self.rng = nemesis, nemesis.cluster, nemesis.rng
        self.deep, self.counts = self.cluster.deep / "segments", collections.Counter()
        self.lost = {}  # The right bytes, by name.
        self.keeper = None  # A server,
        self.kept = set()  # and the segments of which it had a good copy after their loss.

    def run(self):
        nemesis, rng = self.nemesis, self.rng
        harmless = [faults.kill, faults.terminate, faults.pause] + [faults.isolate] * self.cluster.network.private
        self.lose_new_files()
        nemesis.storm(6, nemesis.deal([(fault, "ingester") for fault in harmless]), [.5, 3, 5])
        nemesis.recover()

        # The keeper is often away at the loss, and often for so long that its segments have been given to others.
        copies = [(name, server) for name, servers in self.published().items() for server in self.cluster.of("server")
                  if server.name in (servers or "").split(", ")]
        _, self.keeper = rng.choice(copies)
        held, harmless = [name for name, server in copies if server is self.keeper], harmless + nemesis.deep_cuts
        delay, fault = rng.choice([0, 2, 10]), rng.choice(harmless + [faults.drain, None])
        away = fault and nemesis.begin(fault, [self.keeper], delay + rng.choice([3, 8, 14]))
        time.sleep(delay)
        self.lose_segments(rng.sample(held, min(len(held), rng.choice([10, 60, 300]))))
        menu = [(fault, "server") for fault in harmless + [faults.drain] * 3] + [(faults.kill, "coordinator")]
        nemesis.storm(20, nemesis.deal(menu), [1, 3, 6, 9, 14])
        if away:
            away.join()

        try:
            wait("deep storage is whole", self.whole)
        except TimeoutError as error:
            self.give_back(list(self.lost), "restored", str(error))
        nemesis.record.add("count", counts=self.counts)
        nemesis.recover()

    def published(self):
        """The segments in the catalog, and the servers that are to hold each."""
        def ask():
            status, reply = web.call(self.rng.choice(self.cluster.brokers), "/v1/sql", dict(query=LISTING))
            return status == 200 and reply

        return dict(wait("the segments are listed", ask)["rows"])

    def copies(self):
        copies = collections.defaultdict(list)
        for server in self.cluster.of("server"):
            for file in faults.segments(server.dir):
                copies[file.name].append(file)
        return copies

    def lose(self, name, content):
        faults.spoil(self.rng, self.deep / name)
        self.lost[name] = content

    def lose_new_files(self):
        """Checkpoints and seals, which can be made again from the log; and files of jobs and loads that are not committed yet."""
        start, newest = self.nemesis.record.now(), faults.segments(self.deep)[-200:]
        published = self.published()
        for file in newest:
            if file.name not in published and self.rng.random() < .3 and (content := read(file)):
                self.lose(file.name, content)
        self.nemesis.record.add("fault", start, what="lose new files", nodes=["deep"], files=list(self.lost))

    def lose_segments(self, names):
        """Of half of them, the keeper is left with the only good copy."""
        start, copies, witnesses = self.nemesis.record.now(), self.copies(), {}
        for name in names:
            content = read(self.deep / name)
            own = next((file for file in copies[name] if file.is_relative_to(self.keeper.dir)), None)
            if own and content and read(own) == content:
                witnesses[name] = own
                self.lose(name, content)
                if self.rng.random() < .5:
                    for file in set(copies[name]) - {own}:
                        faults.spoil(self.rng, file)
        time.sleep(RACE_SECONDS)
        for name, file in witnesses.items():
            if self.lost[name] in (read(file), read(self.deep / name)):
                self.kept.add(name)
            else:
                faults.put_back(self.deep / name, self.lost.pop(name))
                self.counts["lost segments put back, as their copy was just being deleted"] += 1
        self.nemesis.record.add("fault", start, what="lose segments", nodes=["deep"], keeper=self.keeper.name, files=sorted(self.kept))

    def whole(self):
        """Looks at servers, deep storage and the catalog in that order: a file may be restored, or retired, and then deleted."""
        copies = self.copies()
        nowhere = {name for name in self.lost if not any(read(file) == self.lost[name] for file in copies[name])}
        for name in [name for name, content in self.lost.items() if read(self.deep / name) == content]:
            self.forget(name, "restored")
        for name in self.lost.keys() - self.published().keys():
            if not self.lost[name].endswith(SEGMENT_MAGIC):  # Rejected events are not repaired, and a takeover would miss their file.
                faults.put_back(self.deep / name, self.lost[name])
            self.forget(name, "no longer listed")
        if gone := nowhere & self.lost.keys() & self.kept:
            self.give_back(sorted(gone), "last-copy", f"{self.keeper.name} had a good copy, and now nobody has")
        return not self.lost

    def forget(self, name, fate):
        del self.lost[name]
        self.counts[f"lost {'segments' if name in self.kept else 'new files'} {fate}"] += 1

    def give_back(self, names, promise, why):
        self.nemesis.record.broken(promise, f"{why}: {len(names)} published segments, such as {', '.join(names[:3])}")
        for name in names:
            faults.put_back(self.deep / name, self.lost.pop(name))
