#!/usr/bin/env python3
"""Records tenants' dashboards on a Kafka table with `dedupe`, three coordinators and etcd, while nodes fail. See --help.

Events are late, repeat and have wrong stamps. Rows are deleted, loaded and replaced, and one user's grant keeps changing.
_live_path_judge.py then judges every answer. A run that fails, or has KEEP=1, keeps its record and logs.
"""
import argparse
import bisect
import collections
import json
import os
import pathlib
import pickle
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import uuid

from _live_path_judge import LOADED, NO_TENANT, Judge, finds_planted_wrongs
from confluent_kafka import Producer
from harness import BINARY, DAY, HOUR, need, now_ms, promised, run, until

sys.path.insert(0, str(pathlib.Path(__file__).parents[2]))
from audit import cluster as processes
from audit import faults, kafka, network, web

SECOND, MINUTE, CHUNK = 1000, 60_000, 20_000
PARTITIONS, TENANTS, WITHIN = 8, 40, 40_000
USERS = {"one": [0], "two": [1, 2, 7], "rare": [39]}
SETTINGS = [*processes.SETTINGS, "--checkpoint-interval=1s", "--repair-grace=8s", "--garbage-grace=60s", "--snapshot-every=300", "--file-rows=200000",
            "--tuning-interval=10s"]
# Four live shards, which seal the tails every 4 s. With eight servers, files of this size are cut into four shards too.
LIVE, CUT = ["--live-shard-rate=100", "--live-retention=40s"], ["--file-rows=40000"]
EVIDENCE = ["broker_live_reads_total", "broker_live_fallbacks_total", "server_live_fetches_total", "server_live_evictions_total",
            "server_live_merges_total", "broker_pin_missed_guesses_total", "ingest_refused_ticks_total", "ingest_late_checkpoints_total",
            "shard_seals_total", "broker_windows_total", "jobs_total", "server_kept_partials_total"]
SHARDS_AT_WORK = ['shard_seals_total{result="done"}', 'jobs_total{kind="divide",result="done"}']


def parse_options():
    parser = argparse.ArgumentParser()
    for name, default in {"seed": 1, "seconds": 300, "rate": 600, "viewers": 24, "coordinators": 3, "ingesters": 3, "servers": 6, "brokers": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--shards", action="store_true", help="eight servers, and several shards that must seal the tails and divide the files")
    parser.add_argument("--text-tenants", action="store_true", help="the tenant column is a string, not a long")
    parser.add_argument("--statements", action="store_true", help="also DELETE and REPLACE in SQL, a materialized view, and sys.usage")
    parser.add_argument("--storms", action="store_true", help="faults overlap, so queries need not outlive them")
    parser.add_argument("--upgrade-from", metavar="BINARY", help="upgrade from it between the faults, and finish halfway")
    parser.add_argument("--only", help="a pattern for the names of the faults")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    parser.set_defaults(baton=BINARY, etcd=True, kafka=True, users=1, conditional_writes=True, partitions=PARTITIONS,
                        kafka_jars=os.path.expanduser("~/.cache/baton/kafka/jars"),
                        **dict.fromkeys(["s3", "rot", "disk_faults", "kafka_faults", "s3_faults", "clocks", "retention", "small_memory"], 0))
    options = parser.parse_args()
    options.servers = max(options.servers, 8 * options.shards)
    return options


def lose_etcd(cluster, rng, nodes):
    """Follows the manual, with an empty etcd at the former addresses. The nodes are started again in any order."""
    yield from faults.empty_disk(cluster, rng, nodes)
    argv = [BINARY, "catalog", "recover", "--yes", "--deep-storage", cluster.deep, "--etcd", cluster.addresses("etcd")]
    time.sleep(rng.uniform(2, 8))
    ran = subprocess.run(argv, capture_output=True, text=True, env=cluster.env, check=False)
    need(promised(ran.returncode == 0, f"the catalog is not recovered: {ran.stderr}"), "no catalog")
    for node in rng.sample(cluster.baton, len(cluster.baton)):
        node.stop()
        node.start()
        time.sleep(rng.random() / 2)


class Run:
    def __init__(self, cluster):
        self.cluster, self.options, self.rng = cluster, cluster.options, random.Random(cluster.options.seed)
        self.stop, self.tokens, self.failures, self.began = threading.Event(), {"admin": cluster.admin_token}, [], time.time()
        self.record = {"within": WITHIN, "users": USERS, "sent": [[] for _ in range(PARTITIONS)], "acked": [[] for _ in range(PARTITIONS)],
                           "asked": [], "changes": [], "grants": [], "confirmed": [], "faults": [], "counts": collections.Counter()}
        self.has_new_rule, self.has_statements, self.metrics = not self.options.upgrade_from, self.options.statements and not self.options.upgrade_from, {}
        self.tenant_texts = {it: json.dumps(self.tenant(it)) for it in range(NO_TENANT, TENANTS)}

    def spawn(self, function, *args):
        def guarded(rng):
            try:
                function(rng, *args)
            except Exception as error:  # noqa: BLE001 It is raised again when the run ends.
                self.failures.append(error)
                self.stop.set()

        thread = threading.Thread(target=guarded, args=[random.Random(self.rng.random())], daemon=True)
        thread.start()
        return thread

    def tenant(self, number):
        return None if number == NO_TENANT else f"t{number}" if self.options.text_tenants else number

    def line(self, row, event_id):
        p, off, at, tenant, k, v, src = row
        return f'{{"__time":{at},"id":{event_id or "null"},"p":{p},"off":{off},"tenant":{self.tenant_texts[tenant]},"number":{tenant},"k":{k},"v":{v},"src":{src}}}'

    def new_row(self, rng, p, off, at, src=0):
        return p, off, at, NO_TENANT if rng.random() < .02 else int(TENANTS * rng.random() ** 3), rng.randrange(6), rng.getrandbits(36), src

    def where(self, condition):
        terms = [f"k = {condition['k']}"] if "k" in condition else []
        if "tenants" in condition:
            named = ", ".join(repr(self.tenant(it)) for it in condition["tenants"] if it != NO_TENANT)
            terms.append("(" + " OR ".join([f"tenant IN ({named})"] * bool(named) + ["tenant IS NULL"] * (NO_TENANT in condition["tenants"])) + ")")
        return " AND ".join(terms) or "TRUE"

    def produce(self, rng):
        """Minutes with late events alternate with punctual ones, in which openings read live shards too."""
        producer = Producer({"bootstrap.servers": self.cluster.addresses("kafka"), "enable.idempotence": True, "log_level": 0})
        recent, next_id, now = [], 0, now_ms()
        while not self.stop.wait(.1):
            count, now, places, oldest, batch = min(now_ms() - now, SECOND) * self.options.rate // SECOND, now_ms(), [], time.time(), []
            has_late = (time.time() - self.began) // 75 % 2
            del recent[:bisect.bisect(recent, (time.time() - 15,))]
            for _ in range(count):
                kind, next_id = rng.random(), next_id + 1
                if recent and kind < .05:
                    sent_at, event_id, stamp, original = rng.choice(recent)
                    oldest = min(oldest, sent_at)
                    stamp += rng.choice([0, 0, 700, WITHIN, -WITHIN, WITHIN + 1, -WITHIN - 1, -HOUR]) * self.has_new_rule
                    row = (original[0], len(self.record["sent"][original[0]]), *original[2:])
                else:
                    p, event_id = int(PARTITIONS * rng.random() ** 1.5), next_id
                    late = rng.randrange(rng.choice([20 * SECOND, MINUTE, 5 * MINUTE, HOUR, 2 * DAY])) if has_late and kind > .98 else 0
                    early = rng.randrange(20 * SECOND) if has_late and .97 < kind <= .98 else 0
                    row = self.new_row(rng, p, len(self.record["sent"][p]), now - late + early - rng.randrange(300))
                    stamp = now + (rng.choice([-DAY, -MINUTE, MINUTE, 5 * MINUTE]) if self.has_new_rule and rng.random() < .002 else 0)
                    if rng.random() < .1 and row[3] != NO_TENANT:
                        recent.append((time.time(), event_id, stamp, row))
                self.record["sent"][row[0]].append((event_id, stamp, row))
                batch.append((row, event_id, stamp))
            for row, event_id, stamp in batch:
                # The producer keeps each partition's order, so its last record's offset vouches for the others.
                is_last = row[1] + 1 == len(self.record["sent"][row[0]])
                note = (lambda error, sent, off=row[1], places=places: places.append(not error and sent.offset() == off)) if is_last else None
                producer.produce("ev", self.line(row, event_id), partition=row[0], timestamp=stamp, on_delivery=note)
            need(producer.flush(60) == 0 and all(places), "Kafka gave records other offsets than expected")
            need(time.time() - oldest < WITHIN / 1000, "a copy reached Kafka too late to be judged")
            for acked, sent in zip(self.record["acked"], self.record["sent"]):
                acked.append((time.time(), len(sent)))

    def ask(self, broker, user, sql, question=None, **options):
        start = time.time()
        status, reply = web.call(broker.host, "/v1/sql", dict(query=sql, timeout_ms=20_000, **options), 25, headers={"Authorization": f"Bearer {self.tokens[user]}"})
        self.record["asked"].append({"start": start, "end": time.time(), "broker": broker.name, "user": user, "question": question, "sql": sql, "options": options, "status": status, "reply": reply})
        return status == 200 and reply

    def insist(self, sql, question=None, **options):
        ask = lambda: self.ask(random.choice(self.cluster.of("broker")), "admin", sql, question, cache=False, summaries=False, **options)
        return need(until(ask, 180, .3), f"no broker answers {sql}")

    def sql(self, question):
        by, start = question["by"], f"TIMESTAMPADD(SECOND, -{question['back'] // 1000}, NOW())"
        period = lambda ms: f"'PT{ms // 1000}S'"
        key = f"TIMESTAMP_TO_MILLIS(TIME_FLOOR(__time, {period(by)}))" if isinstance(by, int) else "number" if by == "tenant" else by
        start = f"TIME_FLOOR({start}, {period(question['round'])})" if question["round"] > 1 else start
        return f"SELECT p, {key}, COUNT(*), {question.get('of', 'SUM')}(v) FROM ev WHERE __time >= {start}{' AND __time < NOW()' * question['ends']} AND {self.where(question)} GROUP BY 1, 2"

    def panel(self, rng, user):
        back = rng.choice([5 * SECOND, 20 * SECOND, MINUTE, 5 * MINUTE, HOUR, DAY, 7 * DAY])
        steps = [it for it in (SECOND, 10 * SECOND, MINUTE, HOUR) if back / 100 < it < back]
        question = {"back": back, "round": rng.choice([1, 1, SECOND, MINUTE]), "ends": rng.random() < .5, "by": rng.choice(["k", "tenant", *steps]),
                    "of": rng.choice(["SUM", "SUM", "SUM", "MIN", "MAX"])}
        if rng.random() < (.6 if user == "admin" else .15):
            question["tenants"] = rng.choice([[0], [1], [rng.randrange(TENANTS)], rng.sample(range(10), 3), [NO_TENANT], [NO_TENANT, 2]])
        return question | ({"k": rng.randrange(6)} if rng.random() < .3 else {})

    def view(self, rng):
        """Opens a page and refreshes it, mostly on one broker. Some refreshes come later than live shards remember."""
        while not self.stop.is_set():
            user, broker = rng.choice(["admin", "admin", "admin", "flip", *USERS]), rng.choice(self.cluster.of("broker"))
            panels, pace = [self.panel(rng, user) for _ in range(2)], rng.choice([.3, 1, 1, 2, 5])
            for _ in range(rng.randrange(10, 80)):
                for question in panels:
                    options = rng.choice([{}] * 16 + [{"allow_partial": True}] * 2 + [{"max_lag_ms": 0}, {"cache": False}])
                    self.ask(broker if rng.random() < .9 else rng.choice(self.cluster.of("broker")), user, self.sql(question), question, **options)
                if self.stop.wait(50 if rng.random() < .004 else pace * rng.uniform(.8, 1.2)):
                    return

    def hop(self, rng):
        """Asks one broker after another at once, which shows a version that goes backwards."""
        while not self.stop.wait(.1):
            for broker in rng.sample(self.cluster.of("broker"), 2):
                self.ask(broker, "admin", "SELECT 1")

    def read_view(self, rng):
        """Reads the view together with the version that it names."""
        named = "(SELECT version FROM sys.materialized_views)"
        while not self.stop.wait(1):
            by = rng.choice(["k", "tenant"])
            question = {"back": 30 * DAY, "round": 1, "ends": False, "by": by, "is_view": True}
            self.ask(rng.choice(self.cluster.of("broker")), "admin", f"SELECT p, {by}, SUM(n), SUM(s), MAX({named}) FROM view GROUP BY 1, 2", question)

    def count_usage(self):
        """Brokers that were killed may lack their last minute, so only those that kept their process set a least count."""
        asked = [it for it in self.record["asked"] if it["user"] in USERS]
        cut_short = [it for it in self.record["faults"] if not it["what"].startswith(("pause", "isolate", "one_way", "cut", "some_links"))]
        is_lost = lambda it: any(it["end"] > fault["start"] - 120 and it["start"] < fault["end"] + fault["rest"]
                                 and (it["broker"] in fault["nodes"] or "etcd for good" in fault["what"]) for fault in cut_short)
        least, sql = sum(it["status"] == 200 and not is_lost(it) for it in asked), f"SELECT SUM(queries) FROM sys.usage WHERE user_name IN {tuple(USERS)}"
        until(lambda: (self.insist(sql)["rows"][0][0] or 0) >= sum(it["status"] == 200 for it in asked), 45, 3)
        counted = self.insist(sql)["rows"][0][0] or 0
        promised(least <= counted <= len(asked), f"sys.usage has {counted} queries, of {len(asked)} that were sent and {least} that it must have")
        self.record["counts"].update({"tenants' queries sent": len(asked), "tenants' queries in sys.usage": counted})

    def explain(self, rng):
        """Shows how many live shards a refresh reads."""
        while not self.stop.wait(2):
            sql = "EXPLAIN ANALYZE " + self.sql({"back": MINUTE, "round": 1, "ends": False, "by": "k"})
            if pieces := re.search(r"live: (\d+) pieces", str(web.call(self.cluster.brokers[0], "/v1/sql", {"query": sql}, 5)[1])):
                self.record["counts"][f"explained refreshes with {'over 3' if int(pieces[1]) > 3 else 'up to 3'} live pieces"] += 1

    def change(self, path, body, method=None):
        key, replies = {"Idempotency-Key": str(uuid.uuid4())}, []

        def attempt():
            replies.append(web.call(random.choice(self.cluster.brokers), path, body, 10, method=method, headers=key))
            return 0 < replies[-1][0] < 500 and replies[-1][0] != 429

        need(until(attempt, 180, .3) and replies[-1][0] == 200, f"{path} got {replies[-1]}")
        if path == "/v1/sql":
            replies[-1][1]["version"] = replies[-1][1]["rows"][0][2]
        if "version" in replies[-1][1]:
            self.record["confirmed"].append((time.time(), replies[-1][1]["version"]))
        return replies[-1][1]

    def grant(self, user, tenants):
        body = {"table": "ev", "rights": ["read"], "where": self.where({"tenants": tenants})} if tenants else {"table": "ev", "rights": []}
        return self.change(f"/v1/users/{user}/grants", body)["version"]

    def flip(self, rng):
        question = {"back": MINUTE, "round": 1, "ends": False, "by": "tenant"}
        while not self.stop.wait(rng.uniform(.5, 3)):
            start, tenants = time.time(), rng.choice([[0], [1], [3, 4], None]) if self.record["grants"][-1]["tenants"] else [2]
            self.record["grants"].append({"start": start, "tenants": tenants, "version": self.grant("flip", tenants)})
            self.ask(rng.choice(self.cluster.of("broker")), "flip", self.sql(question), question)

    def note_change(self, change, condition):
        """The first rows that a change has spared show its fence, which the judge holds against the offsets around it."""
        span = "__time >= MILLIS_TO_TIMESTAMP({}) AND __time < MILLIS_TO_TIMESTAMP({})".format(*condition["time"])
        reply = self.insist(f"SELECT p, MIN(off) FROM ev WHERE {span} AND {self.where(condition)} GROUP BY 1")
        fence = [dict(reply["rows"]).get(p, reply["as_of"]["offsets"].get("ev", {}).get(str(p), 0)) for p in range(PARTITIONS)]
        self.record["changes"].append(change | {"condition": condition, "fence": fence})

    def load(self, rng, span, count, replaces=False):
        src, after = rng.getrandbits(40), self.insist("SELECT COUNT(*) FROM ev WHERE src = -1")["as_of"]["version"]
        rows, file = [self.new_row(rng, LOADED, 0, rng.randrange(*span), src) for _ in range(count)], self.cluster.dir / "rows.ndjson"
        file.write_text("".join(self.line(row, None) + "\n" for row in rows))
        argv = [BINARY, "load", "ev", file, "--holds", "events", "--url", f"http://{rng.choice(self.cluster.brokers)}:{web.HTTP}"]
        ran = subprocess.run(argv + ["--replace", "{}/{}".format(*span)] * replaces, capture_output=True, text=True, env=self.cluster.env, check=False)
        change = {"kind": "replacement" if replaces else "load", "rows": rows, "after": after}
        if ran.returncode == 0:
            change["version"] = int(re.search(r"at version (\d+)", ran.stdout + ran.stderr)[1])
            self.record["confirmed"].append((time.time(), change["version"]))
        else:
            self.record["counts"][f"loads that exited with {ran.returncode}"] += 1
            time.sleep(30 * (ran.returncode != 1))
            reply = self.insist(f"SELECT COUNT(*) FROM ev WHERE src = {src}")
            if not reply["rows"][0][0]:
                return
            change |= {"version": reply["as_of"]["version"], "is_unsure": True}
        self.note_change(change, {"time": span})

    def replace_by_statement(self, span):
        """Turns the span's rows into loaded ones, so an event that is both hidden and not copied shows, as does the opposite."""
        within = "__time >= MILLIS_TO_TIMESTAMP({}) AND __time < MILLIS_TO_TIMESTAMP({})".format(*span)
        after = self.insist("SELECT COUNT(*) FROM ev WHERE src = -1")["as_of"]["version"]
        sql = f"REPLACE INTO ev OVERWRITE WHERE {within} SELECT __time, id, {LOADED} AS p, off, tenant, number, k, v, src FROM ev WHERE {within}"
        self.note_change({"kind": "REPLACE", "rows": [], "after": after, "version": self.change("/v1/sql", {"query": sql})["version"]}, {"time": span})

    def correct(self, rng):
        while not self.stop.wait(rng.expovariate(1 / 10)):
            start, kind = now_ms() - rng.choice([0, 5 * SECOND, 30 * SECOND, 3 * MINUTE, HOUR, DAY]), rng.choice(["delete", "delete", "replace", "load"])
            if kind == "delete":
                condition = rng.choice([{"time": (start - 8 * SECOND, start + MINUTE), "tenants": [rng.randrange(4)]}, {"time": (start - 2 * SECOND, start)},
                                        {"time": (start - 3 * DAY, start + HOUR), "tenants": [rng.randrange(TENANTS)], "k": rng.randrange(6)}])
                body = {"interval": "{}/{}".format(*condition["time"])} | ({"where": self.where(condition)} if "tenants" in condition else {})
                sql = "DELETE FROM ev WHERE __time >= MILLIS_TO_TIMESTAMP({}) AND __time < MILLIS_TO_TIMESTAMP({}) AND ".format(*condition["time"]) + self.where(condition)
                request = ("/v1/sql", {"query": sql}) if self.has_statements and rng.random() < .5 else ("/v1/tables/ev/delete", body)
                self.note_change({"kind": "deletion", "rows": [], "version": self.change(*request)["version"]}, condition)
            elif self.has_statements and rng.random() < .6:
                self.replace_by_statement((start - start % CHUNK, start - start % CHUNK + CHUNK))
            else:
                self.load(rng, (start - start % CHUNK, start - start % CHUNK + CHUNK), 500, kind == "replace")

    def status(self):
        status, reply = web.call(random.choice(self.cluster.brokers), "/v1/status", timeout=5)
        return reply if status == 200 else None

    def until_healthy(self):
        def is_healthy():
            status = self.status()
            return (status and all(it["state"] == "up" for it in status["nodes"]) and len(status["nodes"]) == len(self.cluster.baton)
                    and all(web.call(it.host, "/ready", timeout=2)[0] == 200 for it in self.cluster.baton)
                    and all(it["state"] == "reading" for table in status["tables"] for it in table["partitions"]) and status)

        return need(promised(status := until(is_healthy, 120, .3), f"the cluster does not recover: {status or self.status()}"), "no recovery")

    def deck(self, rng, leader):
        """Each fault has a name, a function, its nodes, and whether the manual says that queries on the other brokers outlive it."""
        of, cards = self.cluster.of, []
        lead, standby = [it for it in of("coordinator") if it.name == leader], [it for it in of("coordinator") if it.name != leader]
        one = lambda role: [rng.choice(of(role))]
        for how in faults.kill, faults.pause, faults.isolate, faults.one_way, faults.empty_disk, faults.old_disk:
            targets = {"leader": lead, "standby": [rng.choice(standby)], "broker": one("broker"), "ingester": one("ingester"), "server": one("server")}
            cards += [(f"{how.__name__} {name}", how, nodes, True) for name, nodes in targets.items()]
        for how in faults.kill, faults.pause, faults.isolate:
            for name, nodes, is_outlived in [
                    ("etcd", of("etcd"), True), ("an etcd member", one("etcd"), True), ("all coordinators", of("coordinator"), how is not faults.isolate),
                    ("etcd, a coordinator and a broker", of("etcd") + one("coordinator") + one("broker"), True),
                    ("two coordinators", rng.sample(of("coordinator"), 2), True), ("three servers", rng.sample(of("server"), 3), False),
                    ("the leader and a broker", lead + one("broker"), True), ("all ingesters", of("ingester"), False),
                    ("two coordinators and a broker", rng.sample(of("coordinator"), 2) + one("broker"), False)]:
                cards.append((f"{how.__name__} {name}", how, nodes, is_outlived and self.has_new_rule))
        links = lambda these, those: lambda cluster, *_: faults.cut(cluster, [pair for a in these for b in those for pair in ((a, b), (b, a))])
        broker, server = one("broker"), one("server")
        cards += [(f"terminate {role}", faults.terminate, one(role), True) for role in ["broker", "ingester", "server"]]
        cards += [("cut an ingester from the servers", links(one("ingester"), of("server")), [], True),
                  ("cut a server from the coordinators", links(server, of("coordinator")), server, True),
                  ("cut a broker from the leader and etcd", links(broker, lead + of("etcd")), [], self.has_new_rule),
                  ("cut a broker from the coordinators", links(broker, of("coordinator")), [], True),
                  ("cut the leader from the standbys", links(lead, standby), [], True), ("cut Kafka off", faults.isolate, of("kafka"), True),
                  ("damage a server's files", faults.damage_disk, server, True), ("damage all servers' files", faults.damage_disk, of("server"), True),
                  ("drain a server", faults.drain, server, True), ("lose etcd for good", lose_etcd, of("etcd"), False),
                  ("some_links", faults.some_links, rng.sample(self.cluster.baton, 3), False)]
        return {name: card for name, *card in cards if re.search(self.options.only or "", name)}

    def note_metrics(self, nodes):
        for node in nodes:
            text = web.call(node.host, "/metrics", timeout=3)[1].get("message", "")
            for name, value in re.findall(rf"^baton_((?:{'|'.join(EVIDENCE)})(?:{{.*}})?) (\d+)", text, re.MULTILINE):
                self.metrics[node.process.pid, name] = int(value)

    def cause(self, rng, cards, seconds):
        self.note_metrics(self.cluster.baton)
        start, courses = time.time(), []
        for _, (how, nodes, _) in cards:
            courses.append(how(self.cluster, rng, nodes))
            next(courses[-1])
            time.sleep(rng.random() * (len(cards) > 1))
        time.sleep(seconds)
        # A recovery restarts all nodes, and the end of a drain needs a catalog. So those wait for the other faults to end.
        for course in sorted(rng.sample(courses, len(courses)), key=lambda it: {"lose_etcd": 1, "drain": 2}.get(it.__name__, 0)):
            next(course, None)
        end = time.time()
        self.until_healthy()
        for name, (_, nodes, is_outlived) in cards:
            self.record["faults"].append({"what": name, "nodes": [it.name for it in nodes], "start": start, "end": end, "rest": time.time() - end, "is_outlived": is_outlived and len(cards) == 1})
        print(f"{start - self.began:4.0f} s: {[name for name, _ in cards]} for {end - start:.0f} s, healthy {time.time() - end:.0f} s later", flush=True)

    def upgrade(self, rng):
        def replace(cluster, rng, nodes):
            for _ in faults.kill(cluster, rng, nodes):
                yield
                nodes[0].argv = [BINARY, *nodes[0].argv[1:], *LIVE * self.options.shards]

        for node in rng.sample(self.cluster.baton, len(self.cluster.baton)):
            self.cause(rng, [("upgrade a node", (replace, [node], True))], 0)
            if rng.random() < .4:
                self.cause(rng, [rng.choice(list(self.deck(rng, self.until_healthy()["leader"]).items()))], 3)
        ran = subprocess.run([BINARY, "upgrade", "finish", "--url", f"http://{self.cluster.brokers[0]}:{web.HTTP}"], capture_output=True, text=True, env=self.cluster.env, check=False)
        need(ran.returncode == 0, f"the upgrade was not finished: {ran.stderr}")
        threading.Timer(2 * WITHIN / 1000 + 20, lambda: setattr(self, "has_new_rule", True)).start()  # Until then both rules apply.

    def harm(self, rng):
        names, end = [], time.time() + self.options.seconds
        while time.time() < end and not self.stop.wait(1):
            deck, cards = self.deck(rng, self.until_healthy()["leader"]), []
            for _ in range(3 if self.options.storms else 1):
                names = names or rng.sample(list(deck), len(deck))
                if not any(set(deck[names[-1]][1]) & set(card[1]) for _, card in cards):
                    cards.append((names[-1], deck[names.pop()]))
            self.cause(rng, cards, rng.choice([1, 3, 7, 10]))

    def conduct(self):
        need(until(lambda: kafka.register(self.cluster.kafka_hosts(), "ev"), 180, 1), "Kafka does not start")
        self.until_healthy()
        kinds = {"__time": "timestamp", "tenant": "string" if self.options.text_tenants else "long"} | dict.fromkeys(["id", "p", "off", "number", "k", "v", "src"], "long")
        self.change("/v1/tables", {"name": "ev", "columns": [{"name": name, "type": kind} for name, kind in kinds.items()], "tenant": "tenant", "chunk": "20s",
                                       "source": {"kafka": self.cluster.addresses("kafka"), "topic": "ev"}, "dedupe": {"by": ["id"], "within": f"{WITHIN}ms"}})
        for user, tenants in (USERS | {"flip": [0]}).items():
            self.tokens[user] = self.change("/v1/users", {"name": user})["token"]
            version = self.grant(user, tenants)
        self.record["grants"].append({"start": 0, "version": version, "tenants": [0]})
        for back in DAY, HOUR, 5 * MINUTE:
            self.load(self.rng, (now_ms() - back - MINUTE, now_ms() - back + MINUTE), 20_000)
        if self.has_statements:
            select = "SELECT TIME_FLOOR(__time, 'PT1M') AS __time, p, k, number AS tenant, COUNT(*) AS n, SUM(v) AS s FROM ev GROUP BY 1, 2, 3, 4"
            self.change("/v1/sql", {"query": f"CREATE MATERIALIZED VIEW view WITH (every = '2s') AS {select}"})
        self.began = time.time()
        clients = [self.produce, self.correct, self.flip, self.hop, self.hop, self.explain] + [self.view] * self.options.viewers + [self.read_view] * self.has_statements
        threads = [self.spawn(it) for it in clients]
        try:
            time.sleep(15)
            if self.options.upgrade_from:
                self.upgrade(self.rng)
            self.harm(self.rng)
            self.record["counts"]["records a second"] = int(sum(map(len, self.record["sent"])) / (time.time() - self.began))
        finally:
            self.stop.set()
            for thread in threads:
                thread.join()
        if self.failures:
            raise self.failures[0]
        whole = {"back": 7 * DAY, "round": 1, "ends": False, "by": "tenant"}
        self.insist(self.sql(whole), whole, max_lag_ms=0)
        if self.has_statements:
            self.count_usage()
        self.note_metrics(self.cluster.baton)
        for (_, name), value in self.metrics.items():
            self.record["counts"][f"metric {name}"] += value
        return self.until_healthy()


def main():
    options, os.environ[network.INSIDE] = parse_options(), "1"
    options.dir = pathlib.Path(tempfile.mkdtemp(prefix="baton-live-path-"))
    print("record in", options.dir, flush=True)
    cluster = processes.Cluster(options, SETTINGS + CUT * options.shards + LIVE * (options.shards and not options.upgrade_from))
    try:
        with cluster:
            web.admin_token, check = cluster.admin_token, Run(cluster)
            try:
                (table,) = [it for it in check.conduct()["tables"] if it["name"] == "ev"]
            finally:
                (options.dir / "record.pickle").write_bytes(pickle.dumps(check.record))
            is_right = promised(all(it.process.poll() is None for it in cluster.baton), "a node has died by itself")
    finally:
        for holder in cluster.network.holders.values():
            holder.kill()
    judge = Judge(check.record)
    for promise, what in judge.verdict():
        is_right &= promised(False, f"{promise}: {what}")
    is_right &= promised((table["duplicates"], table["rejected"]) == (judge.counts["repeats sent"], 0), f"records are counted otherwise: {table}")
    for node in cluster.baton:
        is_right &= promised("panicked" not in node.log.read_text(), f"{node.name} has panicked")
    need(finds_planted_wrongs(check.record), "the judge misses planted wrongs")
    for metric in ["broker_live_reads_total", *SHARDS_AT_WORK * options.shards]:
        need(check.record["counts"][f"metric {metric}"], f"the run has not reached {metric}")
    shutil.rmtree(options.dir if is_right and not os.environ.get("KEEP") else options.dir / "disks")


run(main)
