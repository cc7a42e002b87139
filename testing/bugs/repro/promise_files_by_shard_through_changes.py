#!/usr/bin/env python3
"""Tenants' answers agree with what was sent, while live shards seal, files are cut by shard, and the table and the cluster change.

Promise: README 1 and 2. A plan that leaves out other shards' files has every row of the tenants that it names.
Right: after each change, each way of naming tenants gives the count and the sum of a model, also from summaries, the cache and under a row filter.
"""
import collections
import itertools
import json
import random
import re
import time

from _cluster import metric
from _secure import ADMIN
from harness import DAY, Cluster, need, now_ms, promised, run, until

FLAGS = ("--servers 8 --ingesters 2 --threads 1 --live-shard-rate 1 --live-retention 10s --checkpoint-interval 100ms --seal-lag 2s "
         "--file-rows 4000 --summary-rows 200 --fan-in 3 --rollback-window 5s --tuning-interval 1s")
VALUES = [None, 0, -1, 2**53 + 1, -2**63, *range(1, 20)]
# Each condition on a column, with the values that it selects. A string column holds the numbers' digits.
CONDITIONS = {"{} = '3'": [3], "{} = '0'": [0], "{} = '-1'": [-1], f"{{}} = '{2**53 + 1}'": [2**53 + 1], "{} IN ('1', '5', '11')": [1, 5, 11], "{} IN ('7', NULL)": [7],
              "{} IS NULL": [None], "({0} = '2' OR {0} IS NULL)": [2, None], "{} IS NOT DISTINCT FROM '4'": [4], "COALESCE({}, '6') = '6'": [6, None],
              "CAST({} AS DOUBLE) = 8.0": [8], "CAST({} AS VARCHAR) = '9'": [9], "{} IN ('17', '18')": [17, 18],
              "{0} = (SELECT MAX({0}) FROM t WHERE {0} IN ('12', '13'))": [13],
              "{0} IN (SELECT {0} FROM t WHERE {0} IN ('14', '15') GROUP BY 1 LIMIT 2)": [14, 15], "NOT ({} <> '16')": [16], "{} = '77'": []}


class Table:
    """The model, whose columns `a` and `b` are read from the fields that `fields` names."""

    def __init__(self, c):
        self.c, self.rng, self.rows, self.counts = c, random.Random(1), [], collections.Counter()
        self.kinds, self.fields, self.settings = {"a": "long", "b": "string"}, {"a": "x", "b": "y"}, {"tenant": "a"}
        self.apply("create")
        self.token = c.call("/v1/users", {"name": "u"})[1]["token"]

    def apply(self, verb="update", was=None):
        columns = [{"name": name, "type": kind, "from": self.fields[name]} | ({"was": was[name]} if name in (was or {}) else {}) for name, kind in self.kinds.items()]
        spec = {"name": "t", "chunk": "2s", "source": {"partitions": 3}, "columns": [{"name": "__time", "type": "timestamp"}, {"name": "v", "type": "long"}, *columns],
                "summaries": [{"by": list(self.kinds), "aggregates": ["COUNT(*)", "SUM(v)"]}]}
        self.c.cli("table", verb, "-", *["--yes"] * (verb == "update"), stdin=json.dumps(spec | {k: v for k, v in self.settings.items() if v}))

    def set(self, **settings):
        self.settings |= settings
        self.apply()

    def events(self, count, when):
        events = [{"__time": when(), "x": self.rng.choice(VALUES), "y": self.rng.choice(VALUES), "v": self.rng.getrandbits(30)} for _ in range(count)]
        self.rows += [event | {name: event[field] for name, field in self.fields.items()} for event in events]
        return events

    def stream(self):
        for partition in range(3):
            self.c.append("t", self.events(40, lambda: now_ms() - self.rng.choice([0, 0, 0, 0, 3000, self.rng.randrange(4 * DAY)])), partition)
        need(promised(until(lambda: self.c.sql("SELECT COUNT(*) FROM t", max_lag_ms=0)[0] == 200, 60), "events are not saved"), "a stall")

    def load(self, count=3000):
        self.c.load("t", self.events(count, lambda: now_ms() - self.rng.randrange(4 * DAY)))

    def delete(self, name, value):
        self.c.cli("table", "delete", "t", "--where", f"{name} IS NULL" if value is None else f"{name} = '{value}'", "--yes")
        self.rows = [row for row in self.rows if row[name] != value]

    def replace(self, is_undone):
        start, before = (now_ms() // DAY - 1) * DAY, self.rows
        self.rows = [row for row in before if row["__time"] < start]
        said = self.c.load("t", self.events(1500, lambda: start + self.rng.randrange(DAY)), "--replace", f"{start}/{start + 3 * DAY}")
        if is_undone:
            need(self.c.call("/v1/tables/t/rollback", {"version": int(re.search(r"at version (\d+)", said.stdout + said.stderr)[1])})[0] == 200, "no rollback")
            self.rows = before

    def replace_slowly(self, is_undone):
        """Shards seal, and a tenant is deleted, while the replacement is open. It hides only the rows from before its begin."""
        start, earlier = now_ms() // DAY * DAY, {(row["__time"], row["v"]) for row in self.rows}
        load = self.c.call("/v1/tables/t/loads", {"replace": f"{start - DAY}/{start + 2 * DAY}"})[1]["load"]
        for value in 17 + is_undone, 77:
            sealed = self.seals()
            need(until(lambda sealed=sealed: self.stream() or self.seals() > sealed + 1, 60, .3), "no shard seals beside an open replacement")
            self.delete("a", value)
        version = self.c.call(f"/v1/tables/t/loads/{load}/finish", {"files": 0})[1]["version"]
        if is_undone:
            need(self.c.call("/v1/tables/t/rollback", {"version": version})[0] == 200, "no rollback")
        else:
            self.rows = [row for row in self.rows if row["__time"] < start - DAY or (row["__time"], row["v"]) not in earlier]

    def seals(self):
        return metric(self.c.role("coordinator")[0], "baton_shard_seals_total", "done")

    def rename(self, old, new):
        self.kinds[new], self.fields[new] = self.kinds.pop(old), self.fields.pop(old)
        self.rows = [row | {new: row[old]} for row in self.rows]
        self.settings["tenant"] = new if self.settings["tenant"] == old else self.settings["tenant"]
        self.apply(was={new: old})

    def add_anew(self, name, kind):
        del self.kinds[name]
        self.set(tenant=None)
        self.kinds[name], self.rows = kind, [row | {name: None} for row in self.rows]
        self.set(tenant=name)

    def check(self, after):
        day = now_ms() // DAY * DAY
        for name, since in itertools.product(self.kinds, [0, day - DAY + 12_345]):
            sums = collections.defaultdict(list)
            for row in self.rows:
                sums[row[name]] += [row["v"]] * (row["__time"] >= since)
            for condition, values in CONDITIONS.items():
                sql = f"SELECT COUNT(*), COALESCE(SUM(v), 0) FROM t WHERE __time >= MILLIS_TO_TIMESTAMP({since}) AND {condition.format(name)}"
                values = [it for it in (12, 13) if any(row[name] == it for row in self.rows)][-1:] if "MAX" in condition else values
                self.ask(after, sql, [v for value in values for v in sums[value]], **self.rng.choice([{}, {}, {"cache": False}, {"cache": False, "summaries": False}]))
            need(self.c.call("/v1/users/u/grants", {"table": "t", "rights": ["read"], "where": f"{name} IN ('3', '10')"})[0] == 200, "no grant")
            self.ask(after, f"SELECT COUNT(*), COALESCE(SUM(v), 0) FROM t WHERE __time >= MILLIS_TO_TIMESTAMP({since})", sums[3] + sums[10], token=self.token)
        self.c.call("/v1/users/u/grants", {"table": "t", "rights": []})

    def ask(self, after, sql, values, **options):
        got = self.c.rows(sql, **options)
        promised(got == [[len(values), sum(values)]], f"after {after}, {sql} gives {got}, not {len(values), sum(values)}, with {options}")
        self.counts["answers"] += 1

    def is_pruned(self):
        """Whether a tenant's scan of raw rows reads under half of the segments that one of all tenants does."""
        def segments(condition):
            plan = self.c.rows(f"EXPLAIN ANALYZE SELECT SUM(v) FROM t WHERE {condition}", cache=False, summaries=False)
            return int((re.search(r"raw: (\d+) files", str(plan)) or [0, 0])[1])
        return 2 * segments(f"{self.settings['tenant']} = '3'") < segments("TRUE")


def main():
    with Cluster(*FLAGS.split(), token=ADMIN) as c:
        t, servers = Table(c), c.role("server")
        changes = {
            "a load": lambda: t.load(12_000),
            "a tenant's deletion": lambda: t.delete("a", 5),
            "a deletion by another column": lambda: t.delete("b", 3),
            "a replacement that is undone": lambda: t.replace(True),
            "a replacement": lambda: t.replace(False),
            "a slow replacement that is undone": lambda: t.replace_slowly(True),
            "a slow replacement": lambda: t.replace_slowly(False),
            "a renamed tenant column": lambda: t.rename("a", "c"),
            "another tenant column": lambda: t.set(tenant="b"),
            "names that are swapped": lambda: (t.rename("b", "a"), t.rename("c", "b")),
            "the first tenant column again": lambda: t.set(tenant="b"),
            "a tenant column that is widened": lambda: (t.kinds.update(b="string"), t.set(tenant="a")),
            "a deletion of rows without a tenant": lambda: t.delete("a", None),
            "more shards": lambda: t.set(replicas=1),
            "fewer shards": lambda: t.set(replicas=2),
            "a tenant column that comes back as a long": lambda: (t.add_anew("a", "long"), t.load(12_000)),
            "two servers with empty disks": lambda: [c.restart(it, wipe=True) for it in servers[:2]],
        }
        for name, change in changes.items():
            print(name, flush=True)
            t.stream()
            change()
            sealed, deadline = t.seals(), time.time() + 60
            for done in itertools.count(1):
                t.stream()
                t.check(name)
                if done >= 2 and (is_reached := t.seals() > sealed and t.is_pruned()) or time.time() > deadline:
                    break
            t.counts["changes after which shards sealed, and plans left out files"] += done >= 2 and is_reached
        print(dict(t.counts))
        need(t.counts["changes after which shards sealed, and plans left out files"] == len(changes), "some changes did not meet shards")


run(main)
