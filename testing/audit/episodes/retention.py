"""Tables with a retention: clocks that leap past it, and events that are too old for it."""

import time

from .. import clocks, faults
from ..data import DAY
from ..table import now_ms
from ..waiting import wait
from .roll_up import UNDO_SECONDS
from .side_table import SideTable, definite, require

RETENTION = "30d"  # Of the judge's tables. None of their rows is a week old, so the model still expects them all.
YEAR_SECONDS = 365 * 86_400


def leap(nemesis, restart):
    """Every clock is a year ahead, so that no majority can outvote the wrong ones. With `restart`, nodes also start in that year."""
    cluster, start = nemesis.cluster, nemesis.record.now()
    for node in cluster.baton:
        clocks.set_clock(node, YEAR_SECONDS)
    if restart:
        nemesis.begin(faults.kill, cluster.baton, .5).join()
    time.sleep(nemesis.rng.uniform(3, 15))
    for node in cluster.baton:
        clocks.set_clock(node, 0)
    nemesis.record.add("fault", start, what="all clocks leap a year", nodes=[node.name for node in cluster.baton])
    nemesis.recover()


def confirm_ahead(nemesis):
    """A first retention is confirmed while every clock is a year ahead, and they stay so for three undo periods."""
    cluster = nemesis.cluster
    # S3 refuses requests that were signed a year from its own time. If it holds the catalog, a commit can come only if it is ahead too.
    ahead = cluster.baton + ([] if cluster.options.etcd else cluster.of("s3"))
    with SideTable(nemesis, "ahead") as table:
        table.create()
        table.append(*table.batch(100))
        before, start = table.counts(), nemesis.record.now()
        for node in ahead:
            clocks.set_clock(node, YEAR_SECONDS)
        time.sleep(2)  # Clocks reach the coordinators with the heartbeats.
        status, reply = definite(cluster, f"{table.path}?confirm=true", table.file | dict(retention=RETENTION), method="PUT")
        time.sleep(3 * UNDO_SECONDS)
        for node in ahead:
            clocks.set_clock(node, 0)
        nemesis.record.add("fault", start, what="a retention is set while all clocks are ahead", nodes=[node.name for node in ahead])
        require(status == 200, "honest-errors", f"a confirmed retention got {reply}")
        try:
            wait("the rows are back", lambda: table.counts() == before, 30)
        except TimeoutError:
            require(False, "no-loss", f"it had {before}, and has {table.counts()} now that the clocks are right")
    nemesis.recover()


class Ledger:
    """Every record is stored, or counted as rejected or too old, once, while ingesters and coordinators fail."""

    def __init__(self, nemesis, table):
        self.nemesis, self.table, self.rng = nemesis, table, nemesis.rng
        self.invalid = self.too_old = 0

    def uncounted(self):
        status = self.table.status()
        counted = status["rejected"], status.get("too_old", 0)
        return counted != (self.invalid, self.too_old) and f"(rejected, too_old) is {counted}, not {self.invalid, self.too_old}"

    def stream(self, time, must_be_stored, is_a_time=True):
        size, invalid = self.rng.randrange(50, 500), self.rng.randrange(5)
        number, lines = self.table.batch(size, time)
        victim = self.rng.choice(self.nemesis.cluster.of("ingester", "coordinator"))
        fault = self.nemesis.begin(self.rng.choice([faults.kill, faults.pause]), [victim], 1)
        self.table.append(number, lines + [b"[]"] * invalid)
        fault.join()
        stored = self.table.counts().get(number, 0)
        require(stored == size or not must_be_stored, "stored-or-counted", f"{stored} of {size} events within the retention are stored")
        require(is_a_time or not stored, "stored-or-counted", f"{stored} events are stored whose number may not be milliseconds")
        rejected = 0 if is_a_time else size
        self.invalid, self.too_old = self.invalid + invalid + rejected, self.too_old + size - stored - rejected
        try:
            wait("the status has counted them", lambda: not self.uncounted(), 20)
        except TimeoutError:
            require(False, "stored-or-counted", f"{stored} of {size} events are stored, and {self.uncounted()}")

    def load(self, time, must_be_stored):
        number, lines = self.table.batch(100, time)
        ran = self.table.load(lines)
        stored = self.table.counts().get(number, 0)
        require((ran.returncode, stored) in [(0, 100)] + [(1, 0)] * (not must_be_stored), "stored-or-counted",
                f"a load of 100 rows ended with {ran.returncode}, and {stored} are stored: {ran.stdout}{ran.stderr}")


def ledger(nemesis):
    with SideTable(nemesis, "ledger", retention="7d") as table:
        table.create()
        book, month_ago = Ledger(nemesis, table), now_ms() - 30 * DAY
        book.stream(now_ms(), True)
        book.stream(month_ago, False)
        book.stream(now_ms() // 1000, False, is_a_time=False)  # Seconds by mistake, which are rejected.
        book.stream(now_ms() - 40 * YEAR_SECONDS * 1000, False)
        book.load(month_ago, False)
        status, reply = definite(table.cluster, table.path, table.file | dict(retention="365d"), method="PUT")
        require(status == 200, "honest-errors", f"a longer retention got {reply}")
        book.stream(month_ago, True)
        book.load(month_ago, True)
        before = table.counts()
        status, reply = definite(table.cluster, table.path, table.file, method="PUT")
        time.sleep(3)
        require(status >= 400 and table.counts() == before, "stored-or-counted", f"a shorter retention, without a confirmation, got {status} {reply}")
        nemesis.record.add("count", counts={"events counted as too old": book.too_old})
    nemesis.recover()


KINDS = [(leap, False), (leap, True), (ledger,), (confirm_ahead,)]
