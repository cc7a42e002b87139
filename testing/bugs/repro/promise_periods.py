"""Promise: a panel that slides and compares periods is right at every refresh, also under a row filter and while nodes fail (A1, A2, A8, CA1).
Cause: none is known. This is a check.
Right: each answer is DuckDB's after some change that was under way or the last. Changes are small, so most leave a tenant's rows alone,
and they aim at the panels' edges. A seed and the seconds of load may be given as arguments."""
import concurrent.futures
import dataclasses
import datetime
import itertools
import json
import random
import signal
import sys
import time
import uuid
from collections import Counter

import duckdb
import pyarrow
from _secure import ADMIN
from harness import DAY, HASTY, HOUR, Cluster, call, need, now_ms, promised, run, until

SEED, SECONDS = (int(sys.argv[at]) if len(sys.argv) > at else usual for at, usual in ((1, 1), (2, 60)))
NEVER, BEGAN, PANELS_EACH = 2**62, now_ms(), 24
COLUMNS = {"id": "long", "tenant": "long", "route": "string", "ms": "long"}
SCHEMA = pyarrow.schema({"__time": "int64"} | {name: kind.replace("long", "int64") for name, kind in COLUMNS.items()})
SUMMED = {"tenant": "tenant", "summaries": [{"by": ["tenant", "route"], "aggregates": ["COUNT(*)", "SUM(ms)", "MAX(ms)"]}]}
TABLES = {"plain": {}, "summed": SUMMED, "rolled": SUMMED | {"keep": {"raw": "3d"}}, "deduped": {"dedupe": {"by": ["id"], "within": "2h"}}, "keyed": {"key": ["id"]}}
USERS = ["ann", "bob", "cem"]
ROW_FILTERS = ["tenant = 1", "tenant = 7", "tenant = 20", "tenant IN (3, 30)", "route = 'r4'", "tenant = 2 AND route <> 'r1'", "tenant > 30 OR route IS NULL"]
KEPT = ["COUNT(*) FILTER (WHERE {})", "SUM(ms) FILTER (WHERE {})", "MAX(ms) FILTER (WHERE {})", "SUM(CASE WHEN {} THEN ms END)"]
AGGREGATES = [*KEPT, "SUM(CASE WHEN {} THEN 1 ELSE 0 END)", "MIN(CASE WHEN {} THEN ms ELSE id END)", "COUNT(DISTINCT ms % 50) FILTER (WHERE {})"]
PERIODS = ["__time >= {1} AND __time < {0}"] * 3 + ["__time > {1} AND __time <= {0}", "__time BETWEEN {1} AND {0}"]


@dataclasses.dataclass
class Panel:
    table: str
    user: str | None
    sql: str
    period: int
    ago: int
    speed: int
    grain: int | None  # None for the broker's clock.

    @classmethod
    def draw(cls, dice, table):
        is_hourly = table == "rolled" or table == "summed" and dice.random() < .3
        periods = [dice.choice(PERIODS[:3] if is_hourly else PERIODS).format(f"{{{nth}}}", f"{{{nth + 1}}}")
                   for nth in dice.choice([(0, 1), (0, 1), (0, 2), (0, 1, 3), range(6), range(7)])]
        calls = [dice.choice(KEPT if "summaries" in TABLES[table] else AGGREGATES).format(period) for period in periods]
        key = dice.choice(["", "route", "tenant", "CASE WHEN __time >= {1} THEN 'now' ELSE 'before' END"])
        window = dice.choice([" OR ".join(periods), f"__time >= {{{len(periods)}}}", f"__time >= {{{len(periods)}}} AND __time < {{0}}"])
        own = dice.choice(["", "", " AND route <> 'r2'", f" AND tenant = {dice.choice([1, 2, 7])}"])
        sql = f"SELECT {', '.join([key] * bool(key) + calls)} FROM {table} WHERE ({window}){own}{' GROUP BY 1' * bool(key)}"
        clocks = [(1, None), (1, None), (1, 1), (1, 1000), (4, 1000), (4, 30_000), (10, 60_000), (-2, 1000)]
        pace = (DAY, DAY, 200, HOUR) if is_hourly else (dice.choice([120_000, HOUR, 6 * HOUR]), dice.choice([0, DAY]), *dice.choice(clocks))
        return cls(table, dice.choice([None, None, *USERS]), sql, *pace)

    def edges(self):
        end, grain = BEGAN - self.ago + (now_ms() - BEGAN) * self.speed, self.grain or 1
        return [end // grain * grain - nth * self.period for nth in range(8)]

    def text(self):
        if not self.grain:
            return self.sql.format(*(f"NOW() - INTERVAL '{(self.ago + nth * self.period) // 60_000}' MINUTE" for nth in range(8)))
        times = (datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=edge) for edge in self.edges())
        return self.sql.format(*(f"TIMESTAMP '{it.isoformat(' ', 'milliseconds')}'" for it in times))


class Table:
    """It has one change at a time. The model keeps each row with the numbers of the changes between which it shows."""

    def __init__(self, c, name, dice):
        self.c, self.name, self.dice, self.path = c, name, dice, f"/v1/tables/{name}"
        self.panels = [Panel.draw(dice, name) for _ in range(PANELS_EACH)]
        self.changes, self.row_filters, self.ids, self.db = [], {None: "TRUE"}, set(), duckdb.connect(config={"threads": 1})
        self.db.execute("CREATE TABLE sent (__time TIMESTAMP, id BIGINT, tenant BIGINT, route TEXT, ms BIGINT, born BIGINT, gone BIGINT)")
        c.create(name, COLUMNS, source={"partitions": 1}, **TABLES[name])
        for user in USERS:
            self.grant(user)
        self.make(lambda: self.append(20_000))

    def insist(self, path, body=None):
        def attempt():
            status, reply = call(random.choice(self.c.role("broker"))["url"] + path, body, headers=headers, timeout=10)
            need(status in (0, 200, 429, 503, 504), f"{path} got {status} {reply}")
            return status == 200 and [reply]

        headers = {"Authorization": f"Bearer {ADMIN}", "Idempotency-Key": str(uuid.uuid4())}
        return need(until(attempt, 120), f"{path} was never answered")[0]

    def row(self):
        dice = self.dice
        near = dice.choice(dice.choice(self.panels).edges()[:4]) + dice.choice([-1, 1]) * int(400_000 ** dice.random() ** .3)
        when, grain = near if dice.random() < .7 else BEGAN - dice.randrange(6 * DAY), dice.choice([1, 1000, 30_000])
        return {"__time": min(when, now_ms()) // grain * grain + dice.choice([-1, 0, 0, 1]), "id": dice.randrange(40_000), "tenant": int(40 ** dice.random()),
                "route": dice.choice([None, "r1", "r1", "r2", "r3", "r4"]), "ms": dice.getrandbits(30) if dice.random() < .9 else None}

    def model(self, hides, rows=()):
        self.db.execute(f"UPDATE sent SET gone = {len(self.changes)} WHERE gone = {NEVER} AND ({hides})")
        self.db.register("added", pyarrow.Table.from_pylist(list(rows), SCHEMA))
        self.db.execute(f"INSERT INTO sent SELECT * REPLACE (epoch_ms(__time) AS __time), {len(self.changes)}, {NEVER} FROM added")

    def append(self, count=None):
        rows = [self.row() for _ in range(count or self.dice.choice([1, 3, 10, 40]))]
        end = self.insist(f"{self.path}/events?partition=0", "\n".join(map(json.dumps, rows)).encode())["to"]
        need(until(lambda: self.insist(f"{self.path}/offsets").get("0", {}).get("saved", 0) >= end, 120), "an append was never saved")
        if self.name == "keyed":
            self.model(f"id IN (SELECT UNNEST({[row['id'] for row in rows]}))", {row["id"]: row for row in rows}.values())
        elif self.name == "deduped":
            self.model("FALSE", {row["id"]: row for row in reversed(rows) if row["id"] not in self.ids}.values())
            self.ids.update(row["id"] for row in rows)
        else:
            self.model("FALSE", rows)

    def delete(self):
        where = f"tenant = {int(40 ** self.dice.random())} AND route = 'r{self.dice.randint(1, 4)}'"
        where += f" AND id % 3 = {self.dice.randrange(3)}" * (self.name != "rolled")
        self.insist(f"{self.path}/delete", {"where": where})
        self.model(where)

    def replace(self):
        hour = self.row()["__time"] // HOUR * HOUR
        rows = [self.row() | {"__time": hour + self.dice.randrange(3600) * 1000} for _ in range(2000)]
        file = self.c.file(f"{self.name}.ndjson", "\n".join(map(json.dumps, rows)))
        load = ["load", self.name, file, "--holds", "events", "--replace", f"{hour}/{hour + HOUR}"]
        need(until(lambda: self.c.cli(*load, check=False).returncode == 0, 120, 1), "a replacement never succeeded")
        self.model(f"epoch_ms(__time) // {HOUR} = {hour // HOUR}", rows)

    def grant(self, user=None):
        user = user or self.dice.choice(USERS)
        self.row_filters = self.row_filters | {user: self.dice.choice(ROW_FILTERS)}
        self.insist(f"/v1/users/{user}/grants", {"table": self.name, "rights": ["read"], "where": self.row_filters[user]})

    def make(self, change):
        began = time.monotonic()
        change()
        self.changes.append({"kind": change.__name__, "began": began, "ended": time.monotonic(), "row_filters": self.row_filters})

    def change(self):
        self.make(self.dice.choice([self.append] * 25 + [self.delete, self.grant] + [self.replace] * (self.name not in ("keyed", "rolled"))))
        time.sleep(self.dice.random())

    def right_answers(self, user, sql, began, ended):
        for nth in range(sum(it["ended"] < began for it in self.changes) - 1, sum(it["began"] < ended for it in self.changes)):
            shown = f"FROM sent WHERE born <= {nth} AND gone > {nth} AND ({self.changes[nth]['row_filters'][user]})"
            yield Counter(self.db.execute(f"WITH {self.name} AS ({shown}) {sql}").fetchall())


class Record:
    """What was asked and what came back."""

    def __init__(self, c):
        self.c, self.answers, self.counts = c, [], Counter()
        self.tokens = {None: ADMIN} | {user: c.call("/v1/users", {"name": user})[1]["token"] for user in USERS}
        self.tables = {name: Table(c, name, random.Random(f"{SEED} {name}")) for name in TABLES}
        self.panels = [panel for table in self.tables.values() for panel in table.panels]

    def send(self, broker, user, sql):
        return call(broker["url"] + "/v1/sql", {"query": sql}, headers={"Authorization": f"Bearer {self.tokens[user]}"}, timeout=10)

    def ask(self, broker, panel):
        sql, began = panel.text(), time.monotonic()
        status, reply = self.send(broker, panel.user, sql)
        if status == 200:
            sql = sql.replace("NOW()", f"TIMESTAMP '{reply['as_of']['now']}'")
            self.answers.append((panel, sql, began, time.monotonic(), Counter(map(tuple, reply["rows"]))))
            return True
        is_gone = panel.table == "rolled" and "rows_gone" in str(reply)
        promised(is_gone or status in (0, 429, 503, 504), f"{sql} got {status} {reply}")
        self.counts["refused as rows_gone" if is_gone else "failed by a fault"] += 1
        return is_gone

    def refresh(self, dice):
        broker, panel = dice.choice(self.c.role("broker")), dice.choice(self.panels)
        if dice.random() < .05:
            plan = str(self.send(broker, panel.user, f"EXPLAIN ANALYZE {panel.text()}"))
            self.counts.update(["plans", *(f"plans with {it}" for it in ("periods", "read ahead", "live", "summary", "borrowed") if f"  {it}" in plan)])
        self.ask(broker, panel)
        time.sleep(.03)

    def fail(self, dice):
        time.sleep(dice.uniform(1, 6))
        node = dice.choice(self.c.role(dice.choice(["server", "server", "ingester", "ingester", "coordinator", "broker"])))
        # One broker keeps its cache to the end.
        fault = "pause" if node is self.c.role("broker")[0] else dice.choice(["pause", "kill", "empty disk"])
        if fault == "pause":
            self.c.signal(node, signal.SIGSTOP)
            time.sleep(dice.uniform(1, 6))
            self.c.signal(node, signal.SIGCONT)
        else:
            self.c.restart(node, wipe=fault == "empty disk")
        promised(until(lambda: call(node["url"] + "/ready")[0] == 200, 60), f"{node['name']} never got ready")
        self.counts[f"faults: {fault}"] += 1

    def judge(self):
        for panel, sql, began, ended, rows in self.answers:
            right = list(self.tables[panel.table].right_answers(panel.user, sql, began, ended))
            verdict = "right" if promised(rows in right, f"{panel.user} got {list(rows - right[0])[:3]}, not {list(right[0] - rows)[:3]}, for {sql}") else "wrong"
            self.counts.update([verdict, f"{verdict} of {panel.table}", *[f"{verdict} under a row filter"] * bool(panel.user)])
        self.counts.update(f"changes: {it['kind']}" for table in self.tables.values() for it in table.changes[1:])


def repeat(end, step, *arguments):
    while time.monotonic() < end:
        step(*arguments)


def main():
    flags = "--servers 3 --ingesters 2 --brokers 2 --coordinators 2 --threads 2 --expiry-undo 5s --rollback-window 5s --summary-rows 100"
    with Cluster(*HASTY, *flags.split(), token=ADMIN) as c:
        record = Record(c)
        steps = [(step, random.Random(f"{SEED} {nth}")) for nth, step in enumerate([record.fail, *[record.refresh] * 6])]
        steps, end = steps + [(table.change,) for table in record.tables.values()], time.monotonic() + SECONDS
        with concurrent.futures.ThreadPoolExecutor(len(steps)) as pool:
            list(pool.map(lambda step: repeat(end, *step), steps))
        for asked in itertools.product(c.role("broker"), record.panels):
            promised(until(lambda asked=asked: record.ask(*asked), 60), f"{asked[1].sql} was not answered after the faults")
        record.counts["leaves"] = c.rows("SELECT COUNT(*) FROM sys.segments WHERE origin = 'rollup'")[0][0]
    need(len(record.answers) > 1000, f"only {len(record.answers)} answers came")
    record.judge()
    print(dict(sorted(record.counts.items())))


run(main)
