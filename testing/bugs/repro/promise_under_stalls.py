#!/usr/bin/env python3
"""Records joined dashboards on every protocol while ingestion stalls in each way, and holds them against what they say of their freshness.

This is a check, not one bug: it exits with 0 if every promise held. The numbers are those of ../PROMISES.md.
  `stale`, `fresh_to` and limits on the lag, for the built-in log and Kafka                  A16 A17 A18
  Joins to a dimension that is replaced, rolled back and deleted from; rolled-up facts       A1 A2 A3 B1 B2 Q18 R1
  Dates and days in zones; a user with a row filter; the built-in log on an old disk         Q16 Q17 P6 P12 K8 K13 E4
  With --upgrade-from: new brokers before old nodes, which are upgraded between the stalls   N7
Between stalls, nodes are killed, paused, cut off and restarted on empty and old disks. DuckDB recomputes each answer from the record.
Every run then plants wrongs in its own record, and cannot tell unless all are found. A seed repeats the kind of run, not its timing.
"""
import argparse
import collections
import contextlib
import glob
import http.client
import random
import re
import struct
import threading
import uuid
from pathlib import Path

import psycopg
import pyarrow
from _durable import *
from _stalls import *
from confluent_kafka import Producer, admin

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("stalls", nargs="*", help="names of Run's methods after `stall_`; all unless given")
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument("--etcd", action="store_true", help="keep the catalog in baton-testkit's etcd")
parser.add_argument("--upgrade-from", metavar="BINARY", help="found the cluster with this release")
parser.add_argument("--judge", metavar="RECORD", help="only judge the record that a failed run has left")
options = parser.parse_args()


def stale_in(lines):
    """The entries of `stale` that notices or lines of standard error stand for."""
    entry = lambda line: {"table": re.search("|".join(TABLES), line)[0], "reason": line, "fresh_to": (re.findall(r"\d{4}-[\d-]+T[\d:.]+Z", line) or ["1970-01-01T00:00Z"])[0]}
    return list(map(entry, lines))


class Run(Cluster):
    def __init__(self):
        super().__init__(*SMALL, *["--brokers", "2", "--coordinators", "2", "--servers", "2", "--ingesters", "2", "--pg-port", "5432", "--checkpoint-interval", "400ms", "--seal-lag", "3s", "--seal-rows", "800", "--repair-grace", "5s", "--summary-rows", "500", "--expiry-undo", "5s", "--rollback-window", "12s", "--tuning-patience", "0s", "--tuning-interval", "3s", "--tuning-rows", "1"], token="t" * 40)
        self.argv[0] = options.upgrade_from or BINARY
        if options.etcd:
            self.etcd = self.spawn([TESTKIT, "etcd"], stdout=subprocess.PIPE, env={**self.env, "TMPDIR": self.dir})
            self.argv += ["--etcd", json.loads(self.etcd.stdout.readline())["etcd"]]
        self.record, self.rng, self.over, self.threads = [], random.Random(options.seed), threading.Event(), []
        self.sent, self.saved, self.tokens = collections.Counter(), {"facts": 0, "topic": 0}, {"admin": self.token}
        self.sessions = {}

    def note(self, kind, start, **fields):
        self.record.append(dict(kind=kind, start=start, end=time.time(), **fields))

    def thread(self, function, *args):
        def guarded(rng):
            try:
                function(rng, *args)
            except Exception:  # noqa: BLE001 (it is recorded, and fails the run)
                self.note("crash", 0, text=traceback.format_exc())
        self.threads.append(thread := threading.Thread(target=guarded, args=(random.Random(self.rng.random()),), daemon=True))
        thread.start()
        return thread

    def http(self, path, body=None, user="admin", headers=None, **more):
        return call(self.rng.choice(self.role("broker"))["url"] + path, body, headers={"Authorization": f"Bearer {self.tokens[user]}", **(headers or {})}, **{"timeout": 8, **more})

    def insist(self, path, body=None, **more):
        """Repeats a change until its outcome is known. Gives the reply, or None if it was refused."""
        start, headers = time.time(), {} if "producer" in path else {"Idempotency-Key": str(uuid.uuid4())}
        while time.time() < start + 240:
            status, reply = self.http(path, body, headers=headers, **more)
            if status == 200 or 400 <= status < 500 and status != 429:
                return reply if status == 200 else None
            time.sleep(0.3)
        raise CannotTell(f"{path} had no outcome for four minutes: {status} {reply}")

    def rows_for(self, rng, p, numbers):
        """The user sees each fourth row, and no deletion takes it. So a census shows how many appends it counts."""
        early = lambda: rng.choice(CLOCK_CHANGES) + rng.randrange(-1, 1) * DAY + rng.randrange(10 * HOUR, DAY)
        return [{"__time": early() if p < 0 or rng.random() < 0.01 else now_ms(), "p": p, "n": n, "k": None if rng.random() < 0.03 else int(50 * rng.random() ** 3),
                     "v": rng.randrange(1000), "owner": "a" if n % 4 == 3 else rng.choice(["a", "b", "b", None])} for n in numbers]

    def send(self, rng, table, p, count=4, producer=None):
        start, first = time.time(), self.sent[table, p]
        rows = self.rows_for(rng, p, range(first, first + count))
        self.note("rows", start, table=table, rows=rows)
        if producer is not None:
            offsets = []
            for row in rows:
                producer.produce(table, json.dumps(row).encode(), partition=p, on_delivery=lambda error, message: error or offsets.append(message.offset()))
            need(producer.flush(200) == 0 and len(offsets) == count, "Kafka did not take the events")
        else:
            reply = self.insist(f"/v1/tables/{table}/events?partition={p}&producer=me&sequence={first}", "".join(json.dumps(row) + "\n" for row in rows).encode())
            offsets = list(range(need(reply, "an append was refused")["from"], reply["to"]))
        self.sent[table, p] += count
        self.note("append", start, table=table, p=p, first=first, to=first + count, offsets=offsets)

    def produce(self, rng, table, p):
        producer = Producer({**self.kafka.config, "enable.idempotence": True}) if table == "topic" else None
        while not self.over.wait(0.15):
            self.send(rng, table, p, 4 * rng.randrange(1, 4), producer)

    def change(self, rng):
        """One change at a time, so that the states of `dim` and the deletions from `facts` form one line."""
        state = earlier = {"dim": [], "deletions": []}
        replaced = None
        while not self.over.wait(rng.uniform(0.2, 1.5)):
            start, dice, doubt = time.time(), rng.random() if state["dim"] else 1, False
            if dice < 0.15:
                where = f"k = {rng.randrange(50)} AND v < 500 AND n % 4 != 3 AND n < {self.saved['facts']}"
                reply, then = self.insist("/v1/tables/facts/delete", {"where": where}), {**state, "deletions": state["deletions"] + [where]}
            elif dice < 0.3:
                v = rng.randrange(5)
                reply, then = self.insist("/v1/tables/dim/delete", {"where": f"v = {v}"}), {**state, "dim": [row for row in state["dim"] if row["v"] != v]}
            elif dice < 0.45 and replaced:
                reply, then = self.insist("/v1/tables/dim/rollback", {"version": replaced}), earlier
            else:
                keys = rng.sample(range(60), 35) + rng.choice([[], [0, 0, 1, 7], [None, None, 2]])
                rows = [{**row, "k": k, "v": rng.randrange(5)} for k, row in zip(keys, self.rows_for(rng, -1, range(len(keys))))]
                file = self.file("dim.ndjson", "".join(json.dumps(row) + "\n" for row in rows))
                while (done := self.cli("load", "dim", file, "--replace", "2025-01-01/2026-01-01", "--overwrite", check=False)).returncode == 3 or done.returncode and doubt:
                    doubt = not time.sleep(1)  # It may have been made, at a version that nobody was told.
                reply, then = not done.returncode and {"version": int(re.search(r"version (\d+)", done.stdout)[1]), "is_load": True}, {**state, "dim": rows}
            if reply:
                earlier, state, replaced = state, then, reply.get("is_load") and not doubt and reply["version"]
                self.note("state", start, version=reply["version"], doubt=doubt, **state)

    def exchange(self, url, path, body, user):
        """The status, the headers and the bytes of a reply."""
        try:
            try:
                reply = urllib.request.urlopen(urllib.request.Request(url + path, json.dumps(body).encode(), {"Authorization": f"Bearer {self.tokens[user]}"}), timeout=40)
            except urllib.error.HTTPError as error:
                reply = error
            return reply.status, reply.headers, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, {}, b"{}"

    def body(self, ask):
        return dict(query=spell(ask), time_zone=ask["zone"], **({} if ask["max_lag"] is None else {"max_lag_ms": ask["max_lag"]}))

    def by_v1(self, rng, url, ask):
        ask["settings"] = {"cache": rng.random() < 0.8, "join_rewrites": rng.random() < 0.8, "summaries": rng.random() < 0.9 or "past" in ask["question"]}
        status, _, content = self.exchange(url, "/v1/sql", {**self.body(ask), **ask["settings"], "timeout_ms": 6000}, ask["user"])
        return status, json.loads(content)

    def by_async(self, rng, url, ask):
        status, reply = self.http("/v1/queries", self.body(ask), ask["user"])
        path, end = status == 202 and f"/v1/queries/{reply['id']}/result", time.time() + 40
        while path and status in (0, 202, 409) and time.time() < end:
            time.sleep(0.2)
            status, reply = self.http(path, user=ask["user"])
        return (0, {}) if status in (0, 409) else (status, reply)

    def by_export(self, rng, url, ask):
        (status, _, content), rows = self.exchange(url, "/v1/export", self.body(ask), ask["user"]), []
        while status == 200:
            kind, size = struct.unpack("<cI", content[:5])
            frame, content = content[5:5 + size], content[5 + size:]
            if kind == b"R":
                rows += zip(*(column.to_pylist() for column in pyarrow.ipc.open_stream(frame).read_all().columns))
            elif kind != b"P":
                return (200, {**json.loads(frame), "rows": rows}) if kind == b"Z" else (None, json.loads(frame))
        return status, json.loads(content)

    def by_druid(self, rng, url, ask):
        context = dict(timeout=6000, sqlTimeZone=ask["zone"], **({} if ask["max_lag"] is None else {"maxLagMs": ask["max_lag"]}))
        status, headers, content = self.exchange(url, "/druid/v2/sql", {"query": spell(ask), "resultFormat": "array", "context": context}, ask["user"])
        return status, {"rows": json.loads(content), "stale": json.loads(headers.get("X-Baton-Stale", "[]"))} if status == 200 else json.loads(content)

    def by_native(self, rng, url, ask):
        (table,), context = tables_of(ask["question"]), dict(timeout=6000, **({} if ask["max_lag"] is None else {"maxLagMs": ask["max_lag"]}))
        totals = [{"type": "longMax", "name": "m", "fieldName": "n"}, {"type": "count", "name": "c"}, {"type": "longSum", "name": "s", "fieldName": "v"}]
        query = {"queryType": "groupBy", "dataSource": table, "intervals": ["2000-01-01/2100-01-01"], "granularity": "all", "dimensions": ["p"], "aggregations": totals, "context": context}
        status, headers, content = self.exchange(url, "/druid/v2", query, ask["user"])
        if status != 200:
            return status, json.loads(content)
        return 200, {"rows": [[table, *(int(row["event"][name]) for name in "pmcs")] for row in json.loads(content)], "stale": json.loads(headers.get("X-Baton-Stale", "[]"))}

    def by_pg(self, rng, url, ask):
        user, notices, sessions = ask["user"], [], self.sessions
        try:
            if user not in sessions or sessions[user].closed:
                sessions[user] = psycopg.connect(f"host=127.0.0.1 dbname=druid user={user} password={self.tokens[user]} connect_timeout=10", autocommit=True)
            session = sessions[user]
            for setting in f"SET TimeZone = '{ask['zone']}'", "SET statement_timeout = 6000", "RESET max_lag" if ask["max_lag"] is None else f"SET max_lag = {ask['max_lag']}":
                session.execute(setting, prepare=False)
            session.add_notice_handler(listen := lambda notice: notices.append(notice.message_primary))
            try:
                return 200, {"rows": session.execute(spell(ask), prepare=not ask["below"] and rng.random() < 0.5).fetchall(), "stale": stale_in(notices)}
            finally:
                session.remove_notice_handler(listen)
        except psycopg.Error as error:
            return {"XX": 500, "42": 400, "0A": 400}.get((error.sqlstate or "")[:2]), {"code": error.sqlstate, "message": str(error)}

    def by_cli(self, rng, url, ask):
        limit = [] if ask["max_lag"] is None else ["--max-lag", f"{ask['max_lag']}ms"]
        done = self.cli("sql", "--url", url, "--format", "csv", *limit, spell(ask), check=False)
        rows = [[table, *map(int, cells)] for table, *cells in (line.split(",") for line in done.stdout.splitlines()[1:])]
        return (None, {"message": done.stderr}) if done.returncode else (200, {"rows": rows, "stale": stale_in(re.findall("^STALE: .*", done.stderr, re.MULTILINE))})

    def ask(self, rng, user, by, question=None):
        joins = {"native": [], "cli": [], "druid": JOINS[:-1]}.get(by, JOINS)
        ask = {"user": user, "by": by, "zone": rng.choice(ZONES), "max_lag": None if question else rng.choice([None] * 5 + [0, 0, 2000, 17_000, 60_000])}
        ask["question"] = question or rng.choice(joins if joins and rng.random() < 0.6 else CENSUSES[:4] if by == "native" else CENSUSES)
        ask["below"] = None if ask["question"] in CENSUSES or user == "admin" and by in ("v1", "async") else dict(self.saved)
        start, (status, reply) = time.time(), getattr(self, f"by_{by}")(rng, rng.choice(self.role("broker"))["url"], ask)
        self.note("answer", start, status=status, reply=reply, **ask)
        return status == 200 and reply

    def asker(self, rng, user, by):
        while not self.over.wait(rng.expovariate(3 if by == "v1" else 1.2)):
            self.ask(rng, user, by)

    def count(self, rng):
        reply = self.ask(rng, "admin", "v1", CENSUSES[-1])
        return reply and collections.Counter({(table, p): last + 1 for table, p, last, *_ in reply["rows"] if p >= 0})

    def follow(self, rng):
        while not self.over.wait(0.4):
            if counted := self.count(rng):
                self.saved = {table: min(counted[table, 0], counted[table, 1]) // 200 * 200 for table in self.saved}  # Rounded, so that caches are hit.

    def probe(self, rng):
        """Looks for the offsets of `quiet` in all that the user with a row filter can ask for."""
        while not self.over.wait(0.3):
            start, asked = time.time(), rng.choice(ROUTES + PROBES)
            body = None if asked in ROUTES else dict(query=asked, **rng.choice([{}, {"max_lag_ms": 0}]))
            status, reply = self.http("/v1/sql" if body else asked, body, "ann")
            self.note("probe", start, asked=asked, status=status, shown=re.findall(rf".{{0,80}}{QUIET_OFFSET}", str(reply)) if re.search(QUIET_OFFSET, str(reply)) else [])

    def start(self, node):
        node["pid"] = self.spawn([node.get("binary", self.argv[0]), *node["argv"][1:]]).pid

    @contextlib.contextmanager
    def killed_for(self, nodes, disk=None):
        pids = [node["pid"] for node in nodes]
        for node in nodes:
            self.alive(node) or self.note("wrong", 0, promise="M1", text=f"{node['name']} has ended by itself")
            self.signal(node, signal.SIGKILL)
        need(until(lambda: all(map(has_ended, pids))), "a killed node lives on")
        yield
        for node in nodes:
            if disk:
                shutil.rmtree(node["dir"], ignore_errors=True)
            if disk == "old":
                subprocess.run(["cp", "-a", node["dir"] + ".old", node["dir"]], stderr=subprocess.DEVNULL)
            self.start(node)

    @contextlib.contextmanager
    def paused(self, nodes):
        [self.signal(node, signal.SIGSTOP) for node in nodes]
        yield
        [self.signal(node, signal.SIGCONT) for node in nodes]

    @contextlib.contextmanager
    def cut(self, nodes, addresses, is_tight=True):
        """Loses the packets of those nodes' connections to those addresses. A new one works for a moment, unless nobody can make any."""
        def watch(_):
            while not healed.wait(0.1):
                lines = [line.split() for line in subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()]
                ports = {line[3].split(":")[-1] for line in lines if line[4].split(":")[-1] in targets and any(f"pid={node['pid']}," in line[-1] for node in nodes)}
                ports and nft(f"add element inet cuts cut {{ {', '.join(ports)} }}")
        nft, healed, targets = lambda text: subprocess.run(["nft", text], check=True), threading.Event(), {address.split(":")[-1] for address in addresses}
        nft("table inet cuts { set cut { type inet_service; }; chain c { type filter hook input priority 0; tcp sport @cut drop; tcp dport @cut drop; }; }")
        is_tight and nft(f"add rule inet cuts c tcp dport {{ {', '.join(targets)} }} tcp flags syn drop")
        watcher = self.thread(watch)
        yield
        healed.set(), watcher.join(), nft("delete table inet cuts")

    def hold(self, seconds=STALL_SECONDS):
        """Lets a stall last. The quiet table gets one append at its start, if the log takes it."""
        self.poke = self.thread(self.send, "quiet", 0)
        time.sleep(seconds)

    def stall_paused_ingesters(self):
        """A table that has had only loads gets its first append meanwhile, and another a new partition."""
        with self.paused(self.role("ingester")):
            need(self.insist("/v1/tables/idle", {**self.idle, "source": {"partitions": 2}}, method="PUT"), "no new partition")
            self.thread(self.send, "idle", 1)
            self.hold()

    def stall_dead_ingesters(self):
        """Brokers that start meanwhile have never seen the tables caught up."""
        with self.killed_for(self.role("ingester"), "empty"):
            self.hold(8)
            for broker, disk in zip(self.role("broker"), ("old", "empty")):
                with self.killed_for([broker], disk):
                    pass
                time.sleep(8)

    def stall_paused_brokers(self):
        """One wakes up with a view of the logs that was fresh when it fell asleep."""
        with self.paused(self.role("ingester")):
            with self.paused(self.role("broker")[:1]):
                self.hold(17)
            time.sleep(6)

    def stall_paused_coordinators(self):
        with self.paused(self.role("coordinator")):
            self.hold()

    def stall_dead_coordinators(self):
        with self.killed_for(self.role("coordinator"), "old"):
            self.hold()

    def stall_paused_log(self):
        with self.paused(self.role("log")):
            self.hold()

    def stall_dead_log(self):
        """It dies with events that nobody has read."""
        with contextlib.ExitStack() as dead:
            with self.paused(self.role("ingester")):
                self.hold(2)
                dead.enter_context(self.killed_for(self.role("log")))
            time.sleep(STALL_SECONDS)

    def stall_cut_ingesters(self):
        with self.cut(self.role("ingester"), [self.role("log")[0]["address"], self.kafka.address]):
            self.hold()

    def stall_cut_broker(self):
        with self.cut(self.role("broker")[:1], [self.kafka.address] + [node["address"] for node in self.role("log") + self.role("coordinator")]):
            self.hold()

    def stall_paused_kafka(self):
        with self.paused([{"pid": self.kafka.pid}]):
            self.hold()

    def stall_open_transaction(self):
        producer = Producer({**self.kafka.config, "transactional.id": "open"})
        producer.init_transactions(90), producer.begin_transaction()
        producer.produce("topic", json.dumps(self.rows_for(self.rng, 0, [3])[0]).encode(), partition=0), producer.flush(30)
        self.hold()
        producer.abort_transaction(60)

    def stall_new_kafka_partition(self):
        """Its records are logged before the catalog knows of it. Their numbers lie above every bound of a question."""
        self.kafka.admin.create_partitions([admin.NewPartitions("topic", 3)])["topic"].result()
        self.sent["topic", 2] = 10**6
        self.thread(self.produce, "topic", 2)
        self.hold(12)

    def stall_read_only_storage(self):
        subprocess.run(["mount", "--bind", "-o", "ro", *[f"{self.dir}/c/deep"] * 2], check=True)
        try:
            self.hold()
        finally:
            subprocess.run(["umount", "--lazy", f"{self.dir}/c/deep"], check=True)

    def stall_old_log(self):
        """The old disk has all of `unread`, which takes an append there that nobody reads before the right disk is back."""
        log = self.role("log")[0]
        swap = lambda: [os.rename(log["dir"] + old, log["dir"] + new) for old, new in (("", ".aside"), (".other", ""), (".aside", ".other"))]
        append = lambda n: self.http(f"/v1/tables/unread/events?partition=0&producer=me&sequence={n}", json.dumps({"__time": CLOCK_CHANGES[0]}).encode())[0] == 200
        need(until(lambda: append(0)) and until(lambda: self.http("/v1/sql", {"query": "SELECT * FROM unread", "max_lag_ms": 0})[0] == 200), "no first event")
        with self.killed_for([log]):
            subprocess.run(["cp", "-a", log["dir"], log["dir"] + ".other"], check=True)
        self.send(self.rng, "quiet", 0), time.sleep(2), self.recover()
        with self.killed_for([log]):
            swap()
        start = time.time()
        self.hold()
        if not until(lambda: {("facts", 0), ("facts", 1), ("quiet", 0)} <= self.stopped(), 60, 0.5):
            self.note("wrong", start, promise="K8", text=f"on an old disk, only these have stopped: {self.stopped()}")
        with self.killed_for(self.role("ingester")):
            is_taken = until(lambda: append(1), 5)
            with self.killed_for([log]):
                swap()
        if is_taken and not until(lambda: ("unread", 0) in self.stopped(), 60, 0.5):
            self.note("wrong", start, promise="K13", text="an acknowledged append has gone with its disk, and the partition has not stopped")
        self.note("fault", start, what="an unread append lost" if is_taken else "an append refused on an old disk")
        need(until(lambda: {("facts", 0), ("facts", 1), ("quiet", 0)} <= self.stopped("nothing"), 60, 0.5), "the status does not say that a skip would lose nothing")
        for table, partition in self.stopped():
            self.insist(f"/v1/tables/{table}/skip", {"partition": partition})

    def stopped(self, word=""):
        status, reply = self.http("/v1/status")
        return {(t["name"], p["partition"]) for t in (reply["tables"] if status == 200 else []) for p in t["partitions"] if p["state"] == "stopped" and word in p["reason"]}

    def storm(self):
        with contextlib.ExitStack() as faults:
            first, *others = self.rng.sample(self.nodes, 4)
            faults.enter_context(self.cut([first], [node["address"] for node in self.nodes], is_tight=False))
            self.note("fault", time.time(), what="cut", node=first["name"])
            for node in others:
                start, what = time.time(), self.rng.choice(["pause", None] + ["empty", "old"] * (node["role"] != "log"))
                with self.paused([node]) if what == "pause" else self.killed_for([node], what):
                    time.sleep(self.rng.uniform(0.2, 2))
                self.note("fault", start, what=what or "kill", node=node["name"])

    def recover(self):
        start, sent = time.time(), self.sent.copy()
        is_fresh = lambda broker: self.exchange(broker["url"], "/v1/sql", {"query": CENSUSES[-1], "max_lag_ms": 0}, "admin")[0] == 200
        if not until(lambda: (self.count(self.rng) or collections.Counter()) >= sent and all(map(is_fresh, self.role("broker"))), 120, 0.5):
            self.note("wrong", start, promise="F1 A18", text=f"not fresh after two minutes: {self.sql(CENSUSES[-1], max_lag_ms=0)} {self.http('/v1/status')}")
            raise CannotTell("the cluster did not recover")

    def upgrade(self, nodes):
        for node in nodes:
            start, node["binary"] = time.time(), BINARY
            with self.killed_for([node]):
                pass
            need(until(lambda node=node: call(node["url"] + "/ready", timeout=2)[0] == 200, 90), f"{node['name']} is not ready after its upgrade")
            self.note("fault", start, what="upgrade", node=node["name"])

    def prepare(self):
        self.kafka, rng = Kafka(self), self.rng
        self.kafka.create("topic", 2)
        self.create("facts", COLUMNS, source={"partitions": 2}), self.create("topic", COLUMNS, source={"kafka": self.kafka.address})
        *_, self.idle = [self.create(table, COLUMNS, source={"partitions": 1}) for table in ("quiet", "dim", "unread", "idle")]
        self.create("past", COLUMNS, keep={"raw": "2d"}, summaries=[{"by": ["owner", "k"], "aggregates": ["SUM(v)"]}])
        for table, count in {"facts": 6000, "past": 4000, "idle": 8}.items():
            self.load(table, rows := self.rows_for(rng, -1, range(-count, 0)))
            self.note("rows", 0, table=table, rows=rows)
        self.send(rng, "quiet", 0, QUIET_EVENTS)
        self.tokens["ann"] = self.insist("/v1/users", {"name": "ann"})["token"]
        for table in TABLES:
            need(self.insist("/v1/users/ann/grants", {"table": table, "rights": ["read"], "where": "owner = 'a'" if table in FILTERED else None}), "no grant")
        for node in self.nodes:
            node["role"] == "log" or subprocess.run(["cp", "-a", node["dir"], node["dir"] + ".old"], stderr=subprocess.DEVNULL)

    def conduct(self):
        self.prepare()
        stalls = options.stalls or [name[6:] for name in dir(self) if name.startswith("stall_")]
        old = [node for node in self.rng.sample(self.nodes, len(self.nodes)) if node["role"] != "broker"] if options.upgrade_from else []
        old and self.upgrade(self.role("broker"))
        [self.thread(self.produce, table, p) for table in ("facts", "topic") for p in range(2)]
        self.note("state", 0, version=0, doubt=False, dim=[], deletions=[])
        self.thread(self.change), self.thread(self.follow), self.thread(self.probe), self.thread(self.asker, "admin", "cli")
        [self.thread(self.asker, user, by) for user in self.tokens for by in ("v1", "async", "export", "druid", "native", "pg")]
        for turn, name in enumerate(self.rng.sample(stalls, len(stalls))):
            if old and turn:
                self.upgrade(old[turn - 1::len(stalls) - 1])
            if old and turn == len(stalls) - 1:
                need(until(lambda: self.insist("/v1/upgrade/finish", b""), 120, 0.5), "the upgrade could not be finished")
            self.recover()
            start = time.time()
            time.sleep(3), self.note("calm", start)
            start = time.time()
            getattr(self, f"stall_{name}")()
            self.note("stall", start, what=name), print(f"{name}: {time.time() - start:.0f} s", flush=True)
            self.storm(), self.poke.join()
        self.recover(), self.over.set()
        [thread.join(250) for thread in self.threads]
        self.recover()
        for line in re.findall("^.*panicked.*$", "".join(Path(log).read_text(errors="replace") for log in [self.log.name, *glob.glob(f"{self.dir}/c/logs/*")]), re.MULTILINE):
            self.note("wrong", 0, promise="M1", text=line)


def main():
    if options.judge:
        record = json.loads(Path(options.judge).read_text())
    else:
        print("seed", options.seed, flush=True)
        with Run() as cluster:
            try:
                cluster.conduct()
            except Exception:  # noqa: BLE001 (the record is still judged)
                cluster.note("crash", 0, text=traceback.format_exc())
            cluster.over.set()
            record, logs = list(cluster.record), shutil.copytree(f"{cluster.dir}/c/logs", tempfile.mkdtemp(prefix="baton-record-"), dirs_exist_ok=True)
            shutil.copy(cluster.log.name, logs), Path(logs, "record.json").write_text(json.dumps(record))
            print("unless all holds, the record and the logs stay in", logs, flush=True)
    crashes = [entry["text"] for entry in record if entry["kind"] == "crash"]
    print(*crashes, sep="", end="")
    judge, shown = Judge(record), collections.Counter()
    for promise, text, ask in judge.verdict():
        shown[promise] += 1
        shown[promise] <= 3 and promised(False, f"{promise}: {text[:700]} {json.dumps(ask)[:1500]}")
    print({kind: len(judge.of[kind]) for kind in ("stall", "fault", "append", "state", "probe")}, dict(sorted(judge.seen.items())), "breaches:", dict(shown))
    need(not crashes, crashes and crashes[0][-380:])
    need(not (missed := judge.plants()), f"the judge missed, or had no answer to plant: {missed}")
    print("all 6 planted wrongs were found")
    shown or options.judge or os.environ.get("KEEP") or shutil.rmtree(logs)


run(main)
