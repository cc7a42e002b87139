#!/usr/bin/env python3
"""Random joins give the same answers with and without their rewrites. Usage: promise_join_rewrites.py [SEED [QUERIES]]

This is a check, not one bug: it exits with 0 if Q18 and P12 of ../PROMISES.md held. Keys repeat, are missing, null, NaN or of another type.
Facts without a partner have values on which expressions fail, so a rewrite that computes too early turns an answer into an error.
A user with a row filter must also get the same plans and answers from two tables that differ only in their hidden rows.
"""
import collections
import math
import random

from harness import *

SEED, QUERIES = (int(it) for it in [*sys.argv[1:], *[random.randrange(10**6), 1500][len(sys.argv) - 1:]])
COLUMNS = {"k": "long", "v": "long", "x": "double", "y": "double", "s": "string", "b": "boolean", "owner": "string"}
START = 1761350400000  # 2025-10-25, the day before Europe's clocks change.
ON = ["f.k = d.k"] * 8 + ["f.k = d.k AND f.s = d.s", "f.s = d.s", "f.y = d.y", "f.k = d.x", "f.s = d.k", "f.b = d.b AND f.k = d.k", "f.k + 1 = d.k", "f.k IS NOT DISTINCT FROM d.k",
      "COALESCE(f.k, 1) = COALESCE(d.k, 1)", "f.k = d.k AND f.v > d.v", "f.k = d.k AND d.v > 2", "f.k = d.k AND f.v > 2", "f.k = d.k OR f.s = d.s", "f.k < d.k", "TRUE",
      "CAST(f.__time AS DATE) = CAST(d.__time AS DATE)", "f.__time = d.__time", "f.__time + INTERVAL '1' DAY = d.__time", "DATE_TRUNC('day', f.__time) = CAST(d.__time AS DATE)"]
WHERE = ["TRUE"] * 6 + ["d.v > 2", "d.v > 99", "f.v < 0", "d.k IS NULL", "f.k IS NULL", "d.s = '1' OR f.s = '2'", "f.x > d.x", "COALESCE(d.v, 3) = 3", "f.k IN (SELECT k FROM dim WHERE v = 2)",
         "f.k NOT IN (SELECT k FROM dim WHERE v = 2)", "f.k IN (SELECT k FROM dim WHERE v = 2) OR f.v = 1", "(f.k IN (SELECT k FROM dim WHERE v > 1)) IS NULL",
         "EXISTS (SELECT 1 FROM dim e WHERE e.k = f.k AND e.v > f.v)", "NOT EXISTS (SELECT 1 FROM dim e WHERE e.k = f.k AND e.b)", "f.y IN (SELECT y FROM dim WHERE v > 1)"]
KEYS = ["d.s", "d.v", "f.s", "f.k", "d.k", "f.b", "d.y", "COALESCE(d.s, f.s)", "COALESCE(f.s, 'none')", "f.v IS NULL", "f.v > d.v", "CAST(f.__time AS DATE)"]
VALUES = ["f.v", "d.v", "f.x", "d.x", "f.y", "1", "f.v * d.v", "f.x * d.x", "f.v * d.x", "f.x * d.v", "f.x * d.y", "f.y * d.x", "f.v + d.v", "f.v / d.v", "f.x / d.x", "60 / f.v", "CAST(f.s AS BIGINT)",
          "COALESCE(f.v, 7)", "COALESCE(d.v, 7)", "COALESCE(f.v, 7) * d.v", "f.v * COALESCE(d.v, 1)", "CASE WHEN d.b THEN f.v END", "CASE WHEN d.b THEN f.v ELSE 0 END",
          "CASE WHEN d.b THEN f.v ELSE 1 END", "CASE WHEN d.k IS NOT NULL THEN 60 / f.v END", "CASE WHEN f.b THEN d.v ELSE f.v END", "CASE WHEN d.b THEN f.x ELSE -f.v END"]
AGGREGATES = ["SUM({})"] * 5 + ["COUNT(*)", "COUNT({})", "AVG({})", "AVG({})", "MIN({})", "MAX({})", "COUNT(DISTINCT {})", "SUM(DISTINCT {})", "STDDEV({})", "APPROX_COUNT_DISTINCT({})"]
FACTS = ["facts"] * 6 + ["(SELECT * FROM facts WHERE v > 1)", "(SELECT * FROM facts WHERE v = -99)", "(SELECT * FROM facts UNION ALL SELECT * FROM facts WHERE b)"]
DIMS = ["dim"] * 4 + ["(SELECT * FROM dim WHERE v > 1)", "(SELECT * FROM dim WHERE v > 99)", "(SELECT * FROM dim ORDER BY k, v, x, y, s, b, __time LIMIT 9)"]
rng = random.Random(SEED)


def row(keys, owner="a"):
    values = {"k": int(keys * rng.random() ** 2), "v": rng.choice([-2, 1, 2, 3, 4, 5]), "x": rng.choice([-1.5, 0.0, 0.25, 1.0, 2.0]), "s": rng.choice("1234"), "b": rng.random() < 0.5,
                  "y": rng.choice([-0.0, 0.0, 1.0, 1.0, 2.5, -3.0, "NaN", "inf"])}
    return {"__time": START + rng.randrange(72) * HOUR, "owner": owner, **{name: value for name, value in values.items() if rng.random() < 0.9}}


def query():
    keys, pick = rng.sample(KEYS, rng.choice([0, 1, 1, 2])), rng.choice
    totals = [pick(AGGREGATES).format(pick(VALUES)) + pick([""] * 6 + [" FILTER (WHERE d.b)", " FILTER (WHERE f.b)", " FILTER (WHERE f.v > d.v)"]) for _ in range(pick([1, 1, 2]))]
    sides = rng.sample([f"{pick(FACTS)} f", f"{pick(DIMS)} d"], 2)
    source = f" {pick(['', '', '', 'LEFT', 'RIGHT', 'FULL'])} JOIN ".join(sides) + f" ON {pick(ON)}" + pick([""] * 6 + [" JOIN dim g ON g.k = f.v", " LEFT JOIN dim g ON g.k = d.v"])
    groups = pick([" GROUP BY {}"] * 5 + [" GROUP BY ROLLUP ({})", " GROUP BY {} HAVING COUNT(*) > 30"]).format(", ".join(keys)) if keys else ""
    return f"SELECT {', '.join(f'{cell} AS c{i}' for i, cell in enumerate(keys + totals))} FROM {source} WHERE {pick(WHERE)}{groups}"


def same(one, other):
    order = lambda rows: sorted(rows, key=lambda row: [f"{cell + 0.0:.6g}" if isinstance(cell, float) else str(cell) for cell in row])
    is_near = lambda a, b: a == b or isinstance(a, float) and isinstance(b, float) and math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-6)
    return one["columns"] == other["columns"] and len(one["rows"]) == len(other["rows"]) and all(all(map(is_near, *rows)) for rows in zip(order(one["rows"]), order(other["rows"])))


def main():
    print("seed", SEED)
    with Cluster("--threads", "2", token="t" * 40) as cluster:
        facts = [row(30) for _ in range(1200)] + [{**row(1), "k": 99, "v": 0, "s": "text"} for _ in range(3)]
        ann, seen = cluster.call("/v1/users", {"name": "ann"})[1]["token"], collections.Counter()
        for table, rows in {"facts": facts, "dim": [row(25) for _ in range(30)], "few": facts[:9], "many": facts[:9] + [row(30, "b") for _ in range(3000)] * 100}.items():
            cluster.create(table, COLUMNS), cluster.load(table, rows)
            need(cluster.call("/v1/users/ann/grants", {"table": table, "rights": ["read"], "where": None if table == "dim" else "owner = 'a'"})[0] == 200, "no grant")
        for turn in range(QUERIES):
            text, zone = query(), rng.choice(["UTC", "Europe/Berlin"])
            (status, plain), (_, rewritten) = (cluster.sql(text, join_rewrites=on, time_zone=zone) for on in (False, True))
            seen[plain.get("code", "compared")] += 1
            promised("internal" not in (plain.get("code"), rewritten.get("code")), f"{text} got {plain.get('message')} and {rewritten.get('message')}")
            if status == 200:
                seen["rewritten"] += "rewrite:" in str(cluster.sql(f"EXPLAIN {text}", time_zone=zone))
                promised("rows" in rewritten and same(plain, rewritten), f"in {zone}, {text} gives {str(sorted(rewritten.get('rows', [rewritten]), key=str))[:300]}, not {str(sorted(plain['rows'], key=str))[:300]}")
            for asked in (text, f"EXPLAIN {text}") * (turn % 10 == 0):
                few, many = (json.loads(json.dumps(cluster.sql(asked.replace("facts", table), ann)[1]).replace(table, "facts")) for table in ("few", "many"))
                seen["under a row filter"] += 1
                promised(few.get("code") == many.get("code") and ("code" in few or same(few, many)), f"hidden rows change {asked}: {few} and {many}")
        print(dict(seen))
        need(seen["rewritten"] > QUERIES / 2, "most queries were refused, or not rewritten")


run(main)
