"""Deletions, replacements, inserts and new views. Each thing has one change at a time, which is recorded as DuckDB's SQL for the rows that it hides and adds."""

import itertools
import re

import duckdb

from ..data import DAY, MINUTE
from ..waiting import wait
from .questions import VIEW
from .tables import DELETED_DAY, RAW_DAY, REGIONS, TENANTS, USERS, history, skewed

HOUR = 60 * MINUTE
RAW_ROWS, ROLLED_UP_ROWS = 450_000, 40_000  # With the stream, a scan soon has enough rows to run on the servers.


class Changes:
    def __init__(self, clients, topic):
        self.clients, self.topic, self.events, self.cluster = clients, topic, clients.events, clients.cluster
        self.raw, self.batches = topic.today - RAW_DAY * DAY, itertools.count(-1, -1)

    def make(self, kind, thing, act, **effect):
        """`act` gives the change's version, and the least one that an earlier attempt can have had."""
        start, (version, least) = self.clients.record.now(), act()
        self.clients.note("change", start, thing=thing, at=version, least=least or version, **effect)
        self.clients.counts[f"together: {kind}"] += 1

    def state(self, kind, thing, sql, **effect):
        self.make(kind, thing, lambda: (self.clients.state(sql.format(**self.clients.names)), None), **effect)

    def delete(self, thing, where, start=None, end=None):
        path, interval = f"/v1/tables/{self.clients.names[thing]}/delete", {"interval": f"{start}/{end}"} if start else {}
        hides = f"{where} AND __time >= epoch_ms({start}) AND __time < epoch_ms({end})" if start else where
        self.make("deletions", thing, lambda: (self.events.change_cluster(path, {"where": where} | interval)["version"], None), hides=hides)

    def replace(self, thing, adds, start=None, end=None):
        """With S3, the servers read the file. A replacement of unknown outcome is simply made again."""
        name, buckets, attempts = f"{self.events.name}{next(self.batches)}.parquet", self.cluster.of("s3"), []
        file = (buckets[0].dir / "baton" if buckets else self.cluster.dir) / name
        duckdb.connect(config={"threads": 1}).execute(f"COPY ({adds} ORDER BY 1) TO '{file}'")

        def attempt():
            attempts.append(self.clients.newest.get("version", 1))
            ran = self.events.run("load", self.clients.names[thing], f"s3://baton/{name}" if buckets else file, "--replace", f"{start}/{end}" if start else "all")
            self.clients.note("load", said=ran.stdout + ran.stderr)
            return not ran.returncode and (int(re.search(r"version (\d+)", ran.stdout)[1]), attempts[1:] and attempts[0])

        hides = f"batch < 0 AND __time >= epoch_ms({start}) AND __time < epoch_ms({end})" if start else "TRUE"
        self.make("replacements", thing, lambda: wait("a replacement is made", attempt), hides=hides, adds=adds)

    def replace_events(self, count, start, length):
        self.replace("events", history(next(self.batches), count, start, length), start, start + length)

    def begin(self, rng):
        self.replace_events(RAW_ROWS, self.raw, 12 * HOUR)
        self.replace_events(ROLLED_UP_ROWS, self.topic.today - DELETED_DAY * DAY, 2 * DAY)
        self.replace_names(rng)
        self.change_view(rng)

    def change_events(self, rng):
        """Only saved batches are deleted, and only time without events so far is replaced, so a version says which rows are hidden."""
        tenant, hour, old = skewed(rng, TENANTS), self.raw + rng.randrange(12) * HOUR, self.topic.today - DELETED_DAY * DAY
        kind = rng.choice(["erase", "erase", "delete cells", "replace", "replace cells", "insert", "insert"])
        if kind == "erase":
            whose = rng.choice([f"visitor = {skewed(rng, USERS // 100)}", f"campaign = {tenant} AND kind = 'click'"])
            self.delete("events", f"{whose} AND batch <= {self.clients.saved_batch(self.topic)}", self.raw, self.raw + 4 * DAY)
        elif kind == "delete cells":
            self.delete("events", f"tenant = {tenant} AND kind = 'click'", old, old + DAY)
        elif kind == "replace":
            self.replace_events(RAW_ROWS // 12, hour, HOUR)
        elif kind == "replace cells":
            self.replace_events(ROLLED_UP_ROWS // 2, old, DAY)
        else:
            rows = f"""SELECT __time, tenant, id, campaign, visitor, kind, cost + {rng.randrange(1, 2**20)} AS cost, {next(self.batches)} AS batch FROM {{events}}
                WHERE tenant = {tenant} AND __time >= MILLIS_TO_TIMESTAMP({hour}) AND __time < MILLIS_TO_TIMESTAMP({hour + HOUR})"""
            self.state("inserts", "events", f"INSERT INTO {{events}} {rows}", adds=rows)

    def replace_names(self, rng):
        self.replace("names", f"SELECT i AS region, 'n' || (i + {rng.randrange(99)}) % 5 AS name FROM range({REGIONS - 1}) r(i)")

    def change_names(self, rng):
        region, name, kind = rng.randrange(REGIONS), f"n{rng.randrange(7)}", rng.choice(["insert", "insert", "delete", "replace"])
        if kind == "insert":
            row = f"SELECT {region} AS region, '{name}' AS name"
            self.state("inserts", "names", f"INSERT INTO {{names}} (region, name) {row}", hides=f"region = {region}", adds=row)
        elif kind == "delete":
            self.delete("names", f"name = '{name}'")
        else:
            self.replace_names(rng)

    def change_view(self, rng):
        number = rng.randrange(REGIONS)
        self.state("new views", "view", "CREATE OR REPLACE VIEW {view} AS " + VIEW.replace("{number}", str(number)), number=number)
