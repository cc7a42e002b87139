"""Asks the same random queries again after each of many changes, and holds the answers against DuckDB's. Usage: [SEED [ROUNDS [ROWS]]]

The queries slide, and group by awkward numbers and near-unique strings. Since they recur, every cache
meets every change. Materialized views of many shapes must equal their queries. A server is killed or paused in each third round.
"""
import collections
import datetime
import json
import math
import random
import signal
import sys
import time

import duckdb
import numpy as np
import pyarrow
from _cluster import metric
from harness import DAY, HOUR, Cluster, need, now_ms, promised, run, until

SEED, ROUNDS, ROWS = ([int(it) for it in sys.argv[1:]] + [1, 20, 400_000][len(sys.argv) - 1:])
FLAGS = ("--servers 4 --ingesters 2 --brokers 1 --threads 2 --memory 3GiB --live-shard-rate 20 --live-retention 30s --checkpoint-interval 200ms --seal-lag 2s "
         "--file-rows 40000 --summary-rows 2000 --sample-rows 10000 --tuning-interval 3s --garbage-grace 30s --file-cache-rows 1")
COLUMNS = {"a": "string", "u": "string", "k": "long", "wide": "long", "v": "long", "w": "long", "x": "double"}
EXTREMES = [-2**63, -2**63 + 1, -2**32, -1, 0, 1, 2**31, 2**53 + 1, 2**63 - 2, 2**63 - 1]
KEYS = ["a", "u", "k", "wide", "w", "x", "k % 3", "v % 1000", "w > 50", "LENGTH(u)", "SUBSTRING(u, 1, 2)", "ms(DATE_TRUNC('hour', __time))", "ms(DATE_TRUNC('day', __time))",
        "ms(DATE_TRUNC('minute', __time))", "CASE WHEN {half} THEN 'now' WHEN k = 1 THEN 'before' END"]
AGGREGATES = ["COUNT(*)", "COUNT(w)", "SUM(v)", "SUM(w)", "MIN(v)", "MAX(v)", "MIN(wide)", "MAX(wide)", "MIN(x)", "MAX(x)", "MAX(u)", "ms(MAX(__time))", "ms(MIN(__time))",
              "COUNT(DISTINCT u)", "COUNT(DISTINCT wide)", "MAX(w) FILTER (WHERE k = 1)", "SUM(v) FILTER (WHERE u LIKE '%7%')", "SUM(CASE WHEN {half} THEN v ELSE -1 END)", "COUNT(*) FILTER (WHERE NOT ({half}))"]
CONDITIONS = ["TRUE", "TRUE", "k IN (1, 2)", "k IN (2, 3, 5)", "k IN (SELECT k FROM t WHERE w = 99 AND v > 50000000)", "a = 't0'", "a = 't1'", "a IN ('t2', 't7')", "a IS NULL", "k < 3", "w IS NULL", "w BETWEEN 40 AND 57", "u LIKE '%12%'", "u NOT LIKE 'u1%'", "x > 0", "v < 1000000"]
HOURLY = "SELECT DATE_TRUNC('hour', __time) AS __time, k, COUNT(*) AS n, SUM(v) AS s FROM t GROUP BY 1, 2"
VIEWS = [
    HOURLY,
    "SELECT DATE_TRUNC('week', __time) AS __time, a, COUNT(DISTINCT u) AS n FROM t GROUP BY 1, 2 HAVING COUNT(*) > 100",
    "SELECT DATE_TRUNC('day', __time + INTERVAL '7' HOUR) - INTERVAL '2' DAY AS __time, MAX(v) AS n FROM t GROUP BY 1",
    f"SELECT __time, k, SUM(n) OVER (PARTITION BY k ORDER BY __time) AS n, LAG(s) OVER (PARTITION BY k ORDER BY __time) AS s FROM ({HOURLY}) h",
    f"SELECT __time, k, n, (SELECT COUNT(*) FROM t) AS s FROM ({HOURLY}) h",
    f"SELECT * FROM ({HOURLY}) h ORDER BY s DESC, __time, k LIMIT 20",
    f"SELECT h.__time, h.k, h.n - p.n AS n FROM ({HOURLY}) h LEFT JOIN ({HOURLY}) p ON h.k = p.k AND p.__time = h.__time - INTERVAL '1' DAY",
    "SELECT DATE_TRUNC('day', first_seen) AS __time, COUNT(*) AS n FROM (SELECT u, MIN(__time) AS first_seen FROM t GROUP BY 1) f GROUP BY 1",
    "SELECT MAX(__time) AS __time, a, COUNT(*) AS n FROM t GROUP BY a",
    "SELECT DATE_TRUNC('hour', __time) AS __time, COUNT(*) AS n FROM t WHERE u IN (SELECT u FROM t WHERE w = 3 AND k = 1) GROUP BY 1",
    "SELECT __time, a, v AS n FROM t WHERE w = 7 UNION ALL SELECT __time - INTERVAL '5' HOUR, a, -v FROM t WHERE w = 8",
    "SELECT DATE_TRUNC('day', __time) AS __time, SUM(n) AS n FROM view0 GROUP BY 1",
]


def stamp(at):
    return f"TIMESTAMP '{datetime.datetime.fromtimestamp(at / 1000, datetime.UTC):%Y-%m-%d %H:%M:%S.%f}'"[:-4] + "'"


def within(start, end):
    return f"__time >= {stamp(start)} AND __time < {stamp(end)}"


class Check:
    def __init__(self, c):
        self.c, self.rng, self.numbers, self.duck = c, random.Random(SEED), np.random.default_rng(SEED), duckdb.connect(config={"threads": 2})
        self.counts, self.step = collections.Counter(), "the start"
        self.spec = c.create("t", COLUMNS, tenant="a", source={"partitions": 2})
        self.duck.execute("CREATE MACRO ms(it) AS epoch_ms(it); CREATE TABLE t (__time TIMESTAMP, a TEXT, u TEXT, k BIGINT, wide BIGINT, v BIGINT, w BIGINT, x DOUBLE)")
        self.queries = [self.query() for _ in range(70)]

    def new_rows(self, count, start, end):
        """Adds rows to the model."""
        draw = self.numbers
        sparse = lambda values, share: pyarrow.array(values, mask=draw.random(count) < share)
        wide = np.where(draw.random(count) < .02, draw.choice(np.array(EXTREMES), count), draw.integers(-5_000, 5_000, count) * (2**40 + 1))
        rows = pyarrow.table({
            "__time": pyarrow.array(draw.integers(start, end, count), pyarrow.timestamp("ms")), "a": sparse(np.char.add("t", (30 * draw.random(count) ** 3).astype(int).astype(str)), .02),
            "u": sparse(np.char.add("u", (ROWS * draw.random(count) ** 2).astype(int).astype(str)), .01), "k": sparse(draw.integers(-2, 6, count), .01), "wide": sparse(wide, .05),
            "v": (draw.pareto(1.2, count) * 1e5).clip(0, 1e13).astype(np.int64), "w": sparse(draw.integers(0, 100, count), .3), "x": sparse(draw.integers(-4_000, 4_000, count) / 8, .1)})
        self.duck.from_arrow(rows).insert_into("t")
        return rows

    def load(self, count, start, end, *flags):
        self.duck.from_arrow(self.new_rows(count, start, end)).write_parquet(f"{self.c.dir}/rows.parquet")
        self.c.cli("load", "t", f"{self.c.dir}/rows.parquet", "--holds", "events", *flags)

    def stream(self, count, back):
        rows = self.new_rows(count, now_ms() - back, now_ms()).to_pylist()
        self.c.append("t", "".join(json.dumps(row, default=lambda it: it.isoformat() + "Z") + "\n" for row in rows).encode(), self.rng.randrange(2))
        need(until(lambda: self.c.sql("SELECT COUNT(*) FROM t", max_lag_ms=0)[0] == 200, 90), "the events were not saved")

    def query(self):
        rng = self.rng
        keys, aggregates = rng.sample(KEYS, rng.choice([0, 1, 1, 1, 2, 3])), rng.sample(AGGREGATES, rng.choice([1, 2, 4]))
        tail = f"GROUP BY {', '.join(str(it + 1) for it in range(len(keys)))}" * bool(keys)
        if keys and (rng.random() < .4 or {"u", "wide", "x"} & set(keys)):
            order = [f"{len(keys) + 1} {rng.choice(['ASC', 'DESC'])}", *range(1, len(keys) + 1)]
            tail += f" ORDER BY {', '.join(f'{it} NULLS LAST' for it in order)} LIMIT {rng.choice([1, 10, 3000])}"
        back = rng.choice([20_000, HOUR, DAY, 5 * DAY, 30 * DAY])
        return f"SELECT {', '.join(keys + aggregates)} FROM t WHERE {{window}} AND {rng.choice(CONDITIONS)} {tail}", back, rng.choice([1, 1, 1000, HOUR])

    def answer(self, sql, **fields):
        replies = []
        ask = lambda: replies.append(self.c.sql(sql.replace("ms(", "TIMESTAMP_TO_MILLIS("), **fields)) or replies[-1][0] not in (0, 429, 503, 504)
        until(ask, 60)
        self.counts["queries repeated after an error"] += len(replies) - 1
        return replies[-1][1] if promised(replies[-1][0] == 200, f"after {self.step}, {sql} got {replies[-1]}") else None

    def compare(self, what, got, right):
        plain = lambda rows: collections.Counter(tuple(float(it) if isinstance(it, float) and math.isfinite(it) else it for it in row) for row in rows)
        got, right = plain(got), plain(right)
        self.counts["right answers"] += promised(got == right, f"after {self.step}, {what} has {list(got - right)[:3]} for {list(right - got)[:3]}")

    def ask_all(self):
        for text, back, unit in self.queries:
            sql = text.format(window=within((now_ms() - back) // unit * unit, now_ms()), half=within((now_ms() - back // 2) // unit * unit, now_ms() + DAY))
            if reply := self.answer(sql):
                self.compare(sql, reply["rows"], self.duck.execute(sql).fetchall())

    def check_views(self):
        for number, sql in enumerate(VIEWS):
            if self.answer(f"REFRESH MATERIALIZED VIEW view{number}"):
                text = f"SELECT ms(__time), {', '.join(it[0] for it in self.duck.execute(f'DESCRIBE {sql}').fetchall()[1:])} FROM view{number}"
                self.compare(f"view{number}", self.answer(text)["rows"], self.duck.execute(text).fetchall())

    def both(self, sql):
        rows = self.duck.execute(sql).fetchall()[0][0]
        self.c.rows(sql)
        self.counts["rows deleted"] += rows

    def change(self):
        rng, start = self.rng, now_ms() - self.rng.choice([5_000, 60_000, HOUR, DAY, 4 * DAY]) - self.rng.randrange(2_000)
        end, hour = start + rng.choice([3_000, HOUR, DAY]), start // HOUR * HOUR
        kind = rng.choice(["delete", "delete", "delete everywhere", "replace", "load", "load --replace", "swap", "late events", "rollback"])
        self.step = f"{kind} at {start} to {end}"
        if kind == "delete":
            self.both(f"DELETE FROM t WHERE {within(start, end)} AND {rng.choice([it for it in CONDITIONS if 'SELECT' not in it])}")
        elif kind == "delete everywhere":
            self.both("DELETE FROM t WHERE " + rng.choice([f"w = {rng.randrange(9, 100)}", f"v >= {self.duck.execute('SELECT MAX(v) // 2 FROM t').fetchone()[0]}",
                                                           f"a = 't{rng.randrange(2, 9)}' AND NOT (w > 20)", f"wide = {rng.choice(EXTREMES[1:])}"]))
        elif kind == "replace":
            select = f"SELECT __time, a, u, k, wide, v + 1 AS v, w, -x AS x FROM t WHERE {within(hour, hour + HOUR)} AND (w IS NULL OR w <> 50)"
            self.c.rows(f"REPLACE INTO t OVERWRITE WHERE {within(hour, hour + HOUR)} {select}")
            self.duck.execute(f"CREATE TEMP TABLE new AS {select}; DELETE FROM t WHERE {within(hour, hour + HOUR)}; INSERT INTO t FROM new; DROP TABLE new")
        elif kind == "load":
            self.load(5_000, start, end)
        elif kind == "load --replace":
            self.duck.execute(f"DELETE FROM t WHERE {within(hour, hour + HOUR)}")
            self.load(3_000, hour, hour + HOUR, "--replace", f"{hour}/{hour + HOUR}", "--overwrite")
        elif kind == "rollback":
            day = (start - DAY) // DAY * DAY
            version = self.c.rows(f"REPLACE INTO t OVERWRITE WHERE {within(day, day + DAY)} SELECT * FROM t WHERE {within(day, day + DAY)} AND k = 1")[0][2]
            time.sleep(rng.choice([0, 8]))
            self.c.cli("table", "rollback", "t", version, "--yes")
        elif kind == "swap":
            # The name `wide` comes to mean a new, empty column. Views do not read it.
            for columns in [it for it in self.spec["columns"] if it["name"] != "wide"], self.spec["columns"]:
                self.c.cli("table", "update", "-", "--yes", stdin=json.dumps(self.spec | {"columns": columns}))
            self.duck.execute("UPDATE t SET wide = NULL")
        else:
            self.stream(2_000, 6 * DAY)
        self.counts[f"changes: {kind}"] += 1


def main():
    with Cluster(*FLAGS.split()) as c:
        check = Check(c)
        check.load(ROWS, now_ms() - 8 * DAY, now_ms())
        for number, sql in enumerate(VIEWS):
            check.duck.execute(f"CREATE VIEW view{number} AS {sql}")
            c.rows(f"CREATE MATERIALIZED VIEW view{number} WITH (every = '5s') AS {sql}")
        for number in range(ROUNDS):
            for _ in range(3):
                check.stream(1_500, 2_000)
                check.ask_all()
            server = check.rng.choice(c.role("server"))
            if number % 3 == 2:
                c.signal(server, check.rng.choice([signal.SIGKILL, signal.SIGSTOP]))
            check.change()
            check.ask_all()
            check.check_views()
            if number % 3 == 2:
                c.signal(server, signal.SIGCONT) if server["pid"] else c.restart(server)
                time.sleep(2)
            print(number, check.step, flush=True)
        print(dict(check.counts), {it: metric(c.role("broker")[0], f"baton_broker_{it}_total") for it in ["live_reads", "live_fallbacks"]},
              "kept partials used:", sum(metric(it, "baton_server_kept_partials_total", "used") for it in c.role("server")))


run(main)
