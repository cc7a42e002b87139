"""Materialized views of random joins by ranges of time equal DuckDB's answers after each small change. Usage: [SEED [VIEWS [CHANGES]]]"""
import collections
import random
import sys

import duckdb
from harness import DAY, HOUR, Cluster, need, now_ms, promised, run

SEED, VIEWS, CHANGES = ([int(it) for it in sys.argv[1:]] + [1, 40, 12][len(sys.argv) - 1:])
START, TABLES = now_ms() // DAY * DAY - 4 * DAY, ["a", "b", "c"]
rng = random.Random(SEED)


def near(left, right):
    """A condition that holds the times of two aliases together, or only seems to."""
    shift = lambda: f"{right}.__time {rng.choice('+-')} INTERVAL '{rng.choice([0, 10, 30, 60, 130])}' MINUTE"
    both = f"{left}.__time {rng.choice(['>', '>='])} {right}.__time - INTERVAL '{rng.choice([10, 60, 180])}' MINUTE AND {left}.__time {rng.choice(['<', '<='])} {shift()}"
    return f"{left}.k = {right}.k AND " + rng.choice([both] * 6 + [f"{left}.__time = {shift()}", f"{left}.__time <= {shift()}", f"({both} OR {left}.v = {right}.v)", f"NOT ({both})"])


def side():
    table = rng.choice(TABLES)
    return rng.choice([table] * 7 + [
        f"(SELECT * FROM {table} WHERE v > 20)", f"(SELECT __time + INTERVAL '4' HOUR AS __time, k, v FROM {table})",
        f"(SELECT __time, k, COUNT(*) OVER (PARTITION BY k) AS v FROM {table})", f"(SELECT MAX(__time) AS __time, k, v % 3 AS v FROM {table} GROUP BY 2, 3)",
        f"(SELECT * FROM {table} ORDER BY v, __time, k LIMIT 150)", f"(SELECT * FROM {table} UNION ALL SELECT * FROM {rng.choice(TABLES)})",
        f"(SELECT __time, k, SUM(v) AS v FROM {table} GROUP BY 1, 2)"])


def query():
    aliases, joins = ["x"], f"{side()} x"
    for alias in ["y", "z"][:rng.choice([1, 1, 2])]:
        joins += f" {rng.choice(['', '', 'LEFT', 'LEFT', 'RIGHT', 'FULL'])} JOIN {side()} {alias} ON {near(*rng.sample([alias, rng.choice(aliases)], 2))}"
        aliases.append(alias)
    time = rng.choice([f"{it}.__time" for it in aliases] * 2 + [f"COALESCE({', '.join(f'{it}.__time' for it in aliases)})"])
    other = rng.choice(["TRUE"] * 3 + [f"{aliases[-1]}.k IS NULL", f"{rng.choice(['', 'NOT'])} EXISTS (SELECT 1 FROM {side()} e WHERE {near('e', rng.choice(aliases))})"])
    return f"SELECT DATE_TRUNC('hour', {time}) AS __time, COUNT(*) AS n, SUM({aliases[-1]}.v) AS s FROM {joins} WHERE {time} IS NOT NULL AND {other} GROUP BY 1"


def main():
    duck, counts, views = duckdb.connect(config={"threads": 1}), collections.Counter(), {}
    with Cluster("--servers", "2", "--ingesters", "1", "--threads", "2") as c:
        def add(table, count, start, steps):
            rows = [{"__time": start + rng.randrange(steps) * 600_000, "k": rng.randrange(4), "v": rng.randrange(100)} for _ in range(count)]
            duck.executemany(f"INSERT INTO {table} VALUES (epoch_ms(?::BIGINT), ?, ?)", [list(it.values()) for it in rows])
            c.load(table, rows)

        for table in TABLES:
            c.create(table, {"k": "long", "v": "long"})
            duck.execute(f"CREATE TABLE {table} (__time TIMESTAMP, k BIGINT, v BIGINT)")
            add(table, 300, START, 3 * 144)
        for number in range(VIEWS):
            sql = query()
            status, reply = c.sql(f"CREATE MATERIALIZED VIEW v{number} WITH (every = '1h', lookback = '{rng.choice(['10m', '1h', '3h', '7h'])}') AS {sql}")
            promised(status < 500, f"{sql} got {reply}")
            counts["made" if status == 200 else "refused"] += 1
            views |= {f"v{number}": sql} if status == 200 else {}
        for _ in range(CHANGES):
            table, hour = rng.choice(TABLES), START + rng.randrange(72) * HOUR
            if rng.random() < .6:
                add(table, 4, hour, rng.choice([1, 6]))
            else:
                duck.execute(f"DELETE FROM {table} WHERE epoch_ms(__time) BETWEEN {hour} AND {hour + HOUR - 1}")
                c.cli("table", "delete", table, "--interval", f"{hour}/{hour + HOUR}", "--yes")
            for name, sql in list(views.items()):
                c.rows(f"REFRESH MATERIALIZED VIEW {name}")
                got = set(map(tuple, c.rows(f"SELECT TIMESTAMP_TO_MILLIS(__time), n, s FROM {name}")))
                right = set(duck.execute(f"SELECT epoch_ms(__time), n, s FROM ({sql})").fetchall())
                if not promised(got == right, f"after a change of {table} at {hour}, {sql} has {sorted(got - right)[:2]} for {sorted(right - got)[:2]}"):
                    del views[name]
            counts.update("in part" if it < 3 * DAY else "whole" for it, in c.rows("SELECT computed_ms FROM sys.materialized_views"))
        print(dict(counts))
        need(counts["in part"], "every refresh computed all")


run(main)
