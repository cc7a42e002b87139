"""The course of a hostile run, and its rules.

A round fills a new table with hostile events while hostile queries run, and checks that the events are stored. It then drops the
table, and tries hostile queries one at a time on an idle cluster, to see their work stop. Honest clients are served throughout.
Before the first round come hostile table files and deletions, and during it another table has a summary that cannot be built in time.
"""

import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import re
import signal
import threading
import time

from .. import questions, web
from ..data import MINUTE, SECOND
from ..table import Table, now_ms
from ..waiting import wait
from . import attacks, events, honest, stored
from .meter import KILL_FACTOR, Meter

MEMORY_BYTES = 2**30
# Limits keep their defaults. Only what frees the disk, or brings merges about, happens sooner.
SETTINGS = f"""--memory={MEMORY_BYTES >> 20}MiB --threads=2 --seal-lag=3s --fan-in=4 --release-after=2s --release-delay=1s
    --garbage-grace=90s --allow-unauthenticated-network""".split()
WAIT_LIMIT_SECONDS = 2  # For an ordinary query, and for /health.
STOP_LIMIT_SECONDS = 1  # From the end of a query to the end of its work.
IDLE_WINDOW_SECONDS = .5
IDLE_CORES = .3  # A node that uses less than this is idle. A runaway operator uses a whole core, and the honest clients a few percent.
RUNAWAY_CPU_SECONDS = 10  # A node that spends this much on a query that is over fails, however busy the machine is.
DISK_PAUSE_BYTES = 4 * 10**9  # Hostile events wait while the run has this much on disk, which leaves room for merges below 8 GB.
FLOOD_SECONDS = 30  # Hostile queries go on for at least this long in a round, even if its events are stored sooner.
MAX_KEPT_ATTACKS = 200
TRANSIENT_ERRORS = ("overloaded", "no_reply", "missing_data", "unavailable", "deadline")
EVIDENCE = ["hostile tables stored", "attacks: answered", "attacks: too_large", "attacks that were seen to stop", "fitting queries",
            "ordinary queries", "right answers"]


def disk_bytes(directory):
    total = 0
    for folder, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(f"{folder}/{name}").st_blocks * 512
    return total


def survives(process):
    """A node's death is reported once, and not again for each connection that it broke."""
    time.sleep(1)
    return process.poll() is None


class Campaign:
    def __init__(self, run):
        self.run, self.cluster, self.record, self.options = run, run.cluster, run.record, run.options
        self.meter = Meter(self.cluster.baton, MEMORY_BYTES)
        self.tables = dict(big=[])  # What hostile queries may read, with each table's extra columns.
        self.numbers = itertools.count()
        self.running = {}  # The attacks that are under way, by number.
        self.recent = collections.deque(maxlen=self.options.attackers + 1)
        self.filling = None
        self.disk_used = 0
        self.counts, self.highest = collections.Counter(), collections.Counter()
        self.lock, self.restart_lock = threading.Lock(), threading.Lock()
        self.suspects = self.cluster.dir / "suspects"
        self.suspects.mkdir()

    def count(self, name, by=1):
        with self.lock:
            self.counts[name] += by

    def note_highest(self, name, value):
        with self.lock:
            self.highest[name] = max(self.highest[name], int(value))

    def broken(self, promise, what, suspects=None):
        """Keeps the attacks that may be to blame, for `--replay`."""
        suspects = suspects or list({attack["number"]: attack for attack in [*self.recent, *self.running.values()]}.values())
        if len(list(self.suspects.iterdir())) < MAX_KEPT_ATTACKS:
            for attack in suspects:
                (self.suspects / f"{attack['number']}.json").write_text(json.dumps(attack))
        blame = attacks.describe(suspects[0]) if len(suspects) == 1 else f"attacks {[attack['number'] for attack in suspects]}"
        self.record.broken(promise, f"{what}; {blame}" + (f"; the table {self.filling.name}" if self.filling else ""))

    def restart(self, node):
        node.stop()
        node.start()
        self.meter.follow()

    def watch_nodes(self, stop):
        over = set()
        while not stop.wait(.2):
            with self.restart_lock:
                for node, (peak, own) in self.meter.take_peaks().items():
                    self.note_highest(f"most MiB on any {node.role}", peak >> 20)
                    if peak <= MEMORY_BYTES:
                        over.discard(node)
                    elif node not in over:
                        over.add(node)
                        self.broken("bounded-memory", f"{node.name} has {peak >> 20} MiB, {(peak - own) >> 20} of them in its children")
                    if node.process.poll() is not None:
                        cause = f"ended with {node.process.returncode}: {node.log.read_text(errors='replace')[-300:]}"
                        if node.process.returncode == -signal.SIGKILL:
                            cause = f"was killed, as nodes are at {KILL_FACTOR} times their memory"
                        self.broken("stays-up", f"{node.name} {cause}")
                        self.restart(node)

    def watch_health(self, node, stop):
        answered_by = None  # A process that has just been started does not listen yet.
        while not stop.wait(.25):
            process, start = node.process, time.monotonic()
            status, reply = web.call(node.host, "/health", timeout=attacks.STUCK_SECONDS)
            seconds = time.monotonic() - start
            if process and process is answered_by:
                self.note_highest("longest ms for /health", seconds * 1000)
                if status != 200 and survives(process) or self.options.timings and seconds > WAIT_LIMIT_SECONDS:
                    self.broken("health", f"{node.name} gave {status} after {seconds:.1f} s: {reply}")
            if status == 200:
                answered_by = process

    def until_served(self, what, attempt, limit=None):
        """Repeats an honest query while it is refused as `overloaded`. `attempt` returns its error, or None. A busy machine may cause
        other passing errors too, so they fail only a run that asserts timings."""
        start = time.monotonic()
        while (error := attempt()) and error["code"] in TRANSIENT_ERRORS and time.monotonic() < start + attacks.STUCK_SECONDS:
            self.count(f"honest queries repeated after {error['code']}")
            if error["code"] != "overloaded" and self.options.timings:
                break
            time.sleep(.1)
        seconds = time.monotonic() - start
        if error:
            self.broken("answered", f"{what[:200]} got {error['code']} after {seconds:.1f} s: {error['message'][:200]}")
        elif limit:
            self.note_highest("longest ms for an ordinary query", seconds * 1000)
            if self.options.timings and seconds > limit:
                self.broken("no-waiting", f"{what[:200]} took {seconds:.1f} s")

    def expect(self, sql, rows, limit=None, promise="exact"):
        def attempt():
            status, reply = web.call(random.choice(self.cluster.brokers), "/v1/sql", dict(query=sql, cache=False, timeout_ms=60_000), timeout=90)
            if status != 200:
                return reply
            if reply["rows"] != rows:
                self.broken(promise, f"{sql[:200]} gave {str(reply['rows'])[:200]}, not {str(rows)[:200]}")
            return None

        self.until_served(sql, attempt, limit)

    def ask_ordinary(self, table, rng, stop):
        """Half of them are a dashboard's questions on a live table, which the judge holds against its model."""
        while not stop.wait(.15):
            if rng.random() < .5:
                self.expect(*honest.ordinary(rng), WAIT_LIMIT_SECONDS)
            else:
                q = questions.draw(rng) | dict(window=[now_ms() - MINUTE, now_ms()])
                self.until_served(questions.sql(table.name, q), lambda: table.ask(q).get("error"), WAIT_LIMIT_SECONDS)
            self.count("ordinary queries")

    def ask_fitting(self, rng, stop):
        while not stop.wait(.5):
            self.expect(*honest.fitting(rng))
            self.count("fitting queries")

    def next_attack(self):
        return attacks.draw(self.options.seed, next(self.numbers), dict(self.tables))

    def launch(self, attack):
        """Returns the moment by which all of its copies were over."""
        broker = self.cluster.of("broker")[attack["broker"] % len(self.cluster.brokers)]
        process = wait("the broker is up", lambda: web.call(broker.host, "/ready")[0] == 200 and broker.process)
        self.running[attack["number"]] = attack
        start = self.record.now()
        with concurrent.futures.ThreadPoolExecutor(attack["copies"]) as pool:
            outcomes = list(pool.map(lambda copy: attacks.send(broker.host, attack, copy), range(attack["copies"])))
        self.recent.append(self.running.pop(attack["number"]))
        said = {outcome.code: outcome.message for outcome in outcomes}
        self.record.add("attack", start, what=attacks.describe(attack), outcomes=said)
        self.count(f"attacks by {attack['via']}")
        for code, message in said.items():
            self.count(f"attacks: {code}")
            if code in ("internal", "http_500", "pg_XX000", "stuck") or code == "no_reply" and survives(process):
                self.broken("honest-errors", f"{code}: {message}", [attack])
        return max(outcome.over for outcome in outcomes)

    def attack_until(self, stop):
        while not stop.is_set():
            self.launch(self.next_attack())

    def busy_nodes(self):
        """The nodes that are not idle during the next moment, with the CPU seconds that they use in it."""
        before, start = self.meter.cpu_seconds(), time.monotonic()
        time.sleep(IDLE_WINDOW_SECONDS)
        used = {node: seconds - before[node] for node, seconds in self.meter.cpu_seconds().items()}
        return {node: seconds for node, seconds in used.items() if seconds > IDLE_CORES * (time.monotonic() - start)}

    def await_idle(self, suspects=None):
        """A node that keeps working is reported, and restarted so that the run can go on."""
        spent = collections.Counter()
        while busy := self.busy_nodes():
            spent.update(busy)
            for node in [node for node in busy if spent[node] > RUNAWAY_CPU_SECONDS]:
                self.broken("work-stops", f"{node.name} is still busy after {spent.pop(node):.0f} CPU seconds", suspects)
                with self.restart_lock:
                    self.restart(node)
                wait("the node is ready again", lambda: web.call(node.host, "/ready")[0] == 200)

    def trial(self, attack):
        """One attack on an idle cluster. A second after it is over, the cluster must be idle again, whether or not the reply has come."""
        self.recent.clear()
        over = self.launch(attack)
        late = time.monotonic() - over
        time.sleep(max(0, STOP_LIMIT_SECONDS - late))
        busy = self.busy_nodes()
        self.count("attacks that were seen to stop", not busy)
        if self.options.timings and late > STOP_LIMIT_SECONDS + IDLE_WINDOW_SECONDS:
            self.broken("work-stops", f"the reply came {late:.1f} s after the query was over", [attack])
        if self.options.timings and busy:
            self.broken("work-stops", f"{', '.join(node.name for node in busy)} still worked a second after the query was over", [attack])
        if busy:
            self.await_idle([attack])

    def table_status(self, table):
        status, reply = web.call(random.choice(self.cluster.brokers), "/v1/status", timeout=10)
        return next((entry for entry in reply["tables"] if entry["name"] == table.name), None) if status == 200 else None

    def has_reached(self, table, offset):
        status = self.table_status(table)
        return status and [partition["offsets"][offset] for partition in status["partitions"]] == table.sent and status

    def watch_disk(self, stop):
        while not stop.wait(1):
            self.disk_used = disk_bytes(self.cluster.dir)
            self.note_highest("most MB on disk", self.disk_used / 10**6)

    def store(self, table, rng):
        """Reads the events back while they are in the tail, and again once they have been handed off and merged."""
        budget = self.options.event_mb * 10**6
        while table.bytes < budget and table.valid < events.MAX_EVENTS:
            wait("files that are no longer used are deleted", lambda: self.disk_used < DISK_PAUSE_BYTES)
            table.append_batch(budget - table.bytes)
        wait(f"the events of {table.name} are saved", lambda: self.has_reached(table, "saved"))
        for check in table.checks(rng):
            self.expect(*check, promise="stored")
        status = wait(f"the events of {table.name} are handed off and merged",
                      lambda: (status := self.has_reached(table, "cut")) and not status["jobs_due"] and not status["under_replicated"] and status)
        for check in table.checks(rng):
            self.expect(*check, promise="stored")
        if status["rejected"] != table.invalid:
            self.broken("stored", f"{table.invalid} invalid events were sent, and {status['rejected']} are counted as rejected")
        self.count("hostile tables stored")
        self.count("hostile events", table.valid)
        self.count("hostile events' MB", table.bytes // 10**6)

    def flood(self, number):
        rng, stop = random.Random(f"{self.options.seed}/table/{number}"), threading.Event()
        chunk = rng.choice(["1s", "10s", "10s", "1m"] if self.options.timings else ["1s", "10s"])
        table = events.HostileTable(self.cluster, f"hostile{number}", rng, events.draw_shape(rng), chunk)
        print(f"[{self.record.now():.0f} s] {table.name}: {table.shape | table.layout}", flush=True)
        self.record.add("hostile table", name=table.name, shape=table.shape, layout=table.layout)
        table.create()
        self.filling, self.tables[table.name] = table, table.extra
        threads = [self.run.spawn(self.attack_until, stop) for _ in range(self.options.attackers)]
        threads.append(self.run.spawn(self.ask_fitting, self.run.fork(), stop))
        end = time.monotonic() + min(FLOOD_SECONDS, self.options.seconds / 2)
        try:
            self.store(table, self.run.fork())
            time.sleep(max(0, end - time.monotonic()))
        except TimeoutError as error:
            self.broken("stored", f"{error}: {str(self.table_status(table))[:1000]}")
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        del self.tables[table.name]
        stored.drop(self.cluster, table.name)
        self.filling = None

    def store_hostile_work(self):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            loaded = pool.submit(honest.load_big, self.cluster, stored.COSTLY, summaries=[stored.COSTLY_SUMMARY])
            for problems in pool.map(lambda door: list(door(self.cluster)), [stored.send_table_files, stored.fill_catalog]):
                for problem in problems:
                    self.broken("stored-work", problem)
            loaded.result()

    def rounds(self):
        end = time.monotonic() + self.options.seconds
        self.store_hostile_work()
        for number in itertools.count():
            self.flood(number)
            stored.drop(self.cluster, stored.COSTLY)
            self.await_idle()
            for _ in range(self.options.trials):
                self.trial(self.next_attack())
            if time.monotonic() > end:
                return

    def replay(self):
        for file in self.options.replay:
            self.await_idle()
            self.trial(json.loads(re.sub(r"\bhostile\d+", "big", file.read_text())))

    def conduct(self):
        run = self.run
        threads = [run.spawn(self.watch_nodes, run.stop), run.spawn(self.watch_disk, run.stop)]
        threads += [run.spawn(self.watch_health, node, run.stop) for node in self.cluster.baton]
        try:
            honest.load_big(self.cluster)
            table = Table(self.cluster, self.record, "plain", 10 * SECOND, "skew")
            threads += run.feed(table, self.options.rate)
            wait("the honest table has events", lambda: any(table.insist(questions.census())["offsets"]))
            threads += [run.spawn(self.ask_ordinary, table, run.fork(), run.stop) for _ in range(2)]
            if self.options.replay:
                self.replay()
            else:
                self.rounds()
        finally:
            run.finish(threads)
            self.meter.close()
            self.record.add("count", counts=self.counts + self.highest)
        wait("every honest event is saved", lambda: table.insist(questions.census())["offsets"] == table.sent)
