"""Holds estimates of a table beyond the default budget against DuckDB: `MIN` and `MAX` must be exact, and most bounds must hold. Usage: [SEED]

Outliers that no sample has are loaded, streamed and deleted between the rounds, and a server is killed. It needs an optimised build.
"""
import collections
import json
import random
import signal
import sys

import duckdb
from harness import DAY, HOUR, Cluster, need, now_ms, promised, run, until

SEED, ROWS = int(sys.argv[1]) if sys.argv[1:] else 1, 30_000_000
FLAGS = "--servers 4 --ingesters 2 --threads 2 --memory 4GiB --live-shard-rate 20 --live-retention 40s --checkpoint-interval 200ms --tuning-interval 5s"
KEYS = ["a", "k", "k % 3", "b", "x > 0", "ms(DATE_TRUNC('day', __time))", "NULLIF(a, 't1')", "rare"]
EXTREMES = [f"{it}({of})" for it in ("MIN", "MAX") for of in ("v", "x", "rare", "wide")] + ["ms(MAX(__time))", "ms(MIN(__time))", "MAX(v) FILTER (WHERE k = 1)", "MIN(x) FILTER (WHERE v > 900000)"]
CONDITIONS = ["TRUE", "TRUE", "k <> 2", "v > 100", "v <= 999990", "x < 400.5", "a <> 't3'", "wide > -9000000000000000000", "v BETWEEN 1 AND 999999 OR k = 1", "x >= -499"]


def main():
    rng, duck, counts, now = random.Random(SEED), duckdb.connect(config={"threads": 3}), collections.Counter(), now_ms()
    draw = lambda salt, below: f"(hash(i, {SEED}, {salt}) % {below})::BIGINT"
    duck.execute(f"""CREATE MACRO ms(it) AS epoch_ms(it); CREATE TABLE t AS SELECT epoch_ms({now - 6 * DAY} + i * {6 * DAY} // {ROWS}) AS __time,
        NULLIF('t' || {draw(1, 12)} * {draw(2, 3)}, 't4') AS a, NULLIF({draw(3, 7)} - 1, 4) AS k, {draw(4, 5)} = 0 AS b, {draw(5, 1000000)} AS v,
        CASE WHEN {draw(6, 9)} > 0 THEN ({draw(7, 8000)} - 4000) / 8 END AS x, CASE WHEN {draw(8, 40000)} = 0 THEN {draw(9, 5)} END AS rare,
        CASE {draw(10, 3000000)} WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775807 - 1 ELSE 9007199254740990 + {draw(11, 9)} END AS wide FROM range({ROWS}) AS r(i)""")
    with Cluster(*FLAGS.split()) as c:
        c.create("t", {"a": "string", "k": "long", "b": "boolean", "v": "long", "x": "double", "rare": "long", "wide": "long"}, tenant="a", source={"partitions": 2})
        duck.execute(f"COPY t TO '{c.dir}/rows.parquet'")
        c.cli("load", "t", f"{c.dir}/rows.parquet")

        def stream(count, back):
            rows = [{"__time": now_ms() - rng.randrange(back), "a": f"t{rng.randrange(24)}", "k": rng.randrange(-1, 6), "b": rng.random() < .2, "v": rng.randrange(10**6),
                     "x": rng.randrange(-4000, 4000) / 8, "rare": None, "wide": 2**53} for _ in range(count)]
            for row in rng.sample(rows, 4):
                row |= {"v": rng.randrange(-10**7, 10**7), "x": rng.randrange(-10**5, 10**5) / 8}
            c.append("t", rows, rng.randrange(2))
            duck.execute("INSERT INTO t SELECT epoch_ms(__time), a, k, b, v, x, rare::BIGINT, wide FROM read_json(?)", [c.file("new.json", json.dumps(rows))])
            need(until(lambda: c.sql("SELECT COUNT(*) FROM t", max_lag_ms=0)[0] == 200, 90), "the events were not saved")

        def check(keys, extremes, condition):
            grouping = f"GROUP BY {', '.join(str(it + 1) for it in range(len(keys)))}" * bool(keys)
            sql = f"SELECT {', '.join([*keys, 'COUNT(*)', *extremes])} FROM t WHERE {condition} {grouping}"
            reply = need(until(lambda: (got := c.sql(sql.replace("ms(", "TIMESTAMP_TO_MILLIS("), estimate=True))[0] == 200 and got[1], 60, 1), f"no answer to {sql}")
            right = {row[:len(keys)]: row[len(keys):] for row in duck.execute(sql).fetchall()}
            counts["exact" if reply["exact"] else "estimated"] += 1
            for number, row in enumerate(reply["rows"]):
                count, *values = right.get(tuple(row[:len(keys)]), [0])
                promised(values == row[len(keys) + 1:], f"{sql} has {row} for {values}; {reply.get('estimate')}")
                low, high = not reply["exact"] and reply["bounds"][number][len(keys)] or (row[len(keys)], row[len(keys)])
                promised(low < high or low == count, f"{sql} is sure of {row}, which has {count} rows")
                counts["within bounds" if low <= count <= high else "beyond bounds"] += 1

        queries = [(rng.sample(KEYS, rng.randrange(3)), rng.sample(EXTREMES, rng.randrange(1, 4)), rng.choice(CONDITIONS)) for _ in range(25)]
        for number in range(6):
            for _ in range(10):
                stream(3_000, 3_000 if number % 2 else 30 * HOUR)
            if number in (2, 4):
                condition = rng.choice(["v > 999000", "v < 50 OR x < -499", "k = 1 AND x > 490"])
                c.cli("table", "delete", "t", "--where", condition, "--yes")
                duck.execute(f"DELETE FROM t WHERE {condition}")
            if number == 3:
                c.signal(rng.choice(c.role("server")), signal.SIGKILL)
            for query in queries:
                check(*query)
            print(number, dict(counts), flush=True)
        need(counts["estimated"] > counts["exact"], "most answers were exact")
        promised(counts["beyond bounds"] <= counts["within bounds"] / 9, f"bounds at 95% hold too seldom: {counts}")


run(main)
