#!/usr/bin/env python3
"""Panels that read several live shards agree with the table's raw rows after each kind of change to the table, made while events arrive."""
import collections
import itertools
import json
import random
import re
import threading
import time

from harness import Cluster, need, now_ms, promised, run, until

PARTITIONS = 4


def column(name, kind="long", **more):
    return {"name": name, "type": kind, **more}


def main():
    flags = "--live-shard-rate 1 --live-retention 20s --servers 6 --ingesters 2 --threads 1 --checkpoint-interval 100ms --seal-lag 2s --seal-rows 500"
    with Cluster(*flags.split()) as c:
        start, rng, is_feeding, counts = now_ms() // 1000 * 1000, random.Random(1), threading.Lock(), collections.Counter()
        rest = [column("__time", "timestamp"), column("v")]
        spec = {"name": "t", "chunk": "2s", "tuning": "off", "source": {"partitions": PARTITIONS}}
        update = lambda *columns, **more: c.cli("table", "update", "-", "--yes", stdin=json.dumps(spec | {"columns": [*rest, *columns]} | more))
        create = lambda: c.cli("table", "create", "-", stdin=json.dumps(spec | {"columns": [*rest, column("a"), column("b")], "tenant": "a"}))
        since = lambda back: f"__time >= MILLIS_TO_TIMESTAMP({back})"
        create()

        def feed():
            for n in itertools.count():
                with is_feeding:
                    rows = [{"__time": now_ms(), "a": rng.randrange(8), "b": rng.choice([None, *range(8)]), "v": rng.getrandbits(30) if rng.random() < .99 else .5} for _ in range(10)]
                    c.call(f"/v1/tables/t/events?partition={n % PARTITIONS}", "".join(json.dumps(it) + "\n" for it in rows).encode())
                time.sleep(.02)

        def panels(opened):
            for begin, (name, value) in itertools.product([start, opened], itertools.product("ab", [0, 3, 5, None])):
                condition = f"{name} IS NULL" if value is None else f"{name} = '{value}'"
                yield f"SELECT COUNT(*), COALESCE(SUM(v), 0) FROM t WHERE {since(begin)} AND {condition}", begin, name, value

        def recent():
            end = now_ms() // 2000 * 2000
            return f"{end - 4000}/{end + 6000}"

        def replace_and_undo():
            span = recent()
            said = c.load("t", [{"__time": int(span.split("/")[1]) - 1, "a": 3, "b": 3, "v": 7}], "--replace", span)
            time.sleep(1)
            refresh(start)
            need(c.call("/v1/tables/t/rollback", {"version": int(re.search(r"at version (\d+)", said.stdout + said.stderr)[1])})[0] == 200, "no rollback")

        def refresh(opened):
            return [c.sql(sql) for sql, *_ in panels(opened)]

        def swap():
            reads_a, reads_b = {"from": "a"}, {"from": "b"}
            update(column("c", was="a"), b, tenant="c")
            update(column("c", **reads_a), column("a", was="b", **reads_b), tenant="c")
            update(column("b", was="c", **reads_a), column("a", **reads_b), tenant="b")

        a, b = column("a"), column("b")
        changes = {
            "no change": lambda: None,
            "a replacement that is undone": replace_and_undo,
            "a load into the future": lambda: c.load("t", [{"__time": now_ms() + ahead, "a": 3, "b": 5, "v": 9} for ahead in (500, 3000, 9000)]),
            "a deletion": lambda: need(c.call("/v1/tables/t/delete", {"where": "a = 3", "interval": recent()})[0] == 200, "no deletion"),
            "another tenant column": lambda: update(a, b, tenant="b"),
            "a tenant column whose name goes to a new one": lambda: (update(a, column("c", was="b"), tenant="c"),
                                                                     update(a, column("c", **{"from": "b"}), column("b", **{"from": "a"}), tenant="c")),
            "a tenant column that is dropped": lambda: update(a, column("b", **{"from": "a"}), tenant="a"),
            "a column that is dropped and added": lambda: (update(a, tenant="a"), update(a, b, tenant="a")),
            "names that are swapped": swap,
            "a tenant column that is widened": lambda: update(column("a", **{"from": "b"}), column("b", "string", **{"from": "a"}), tenant="a"),
            "a tenant column that comes back as a string": lambda: (update(column("b", "string", **{"from": "a"})), update(column("a", "string"), column("b", "string", **{"from": "a"}), tenant="a")),
            "a table that is dropped and created": lambda: (c.cli("table", "drop", "t", "--yes"), create()),
            "more partitions": lambda: update(a, b, tenant="a", source={"partitions": PARTITIONS + 2}),
            "a replay": lambda: (rest.__setitem__(1, column("v", "double")), update(a, b, tenant="a", source={"partitions": PARTITIONS + 2}), c.cli("table", "replay", "t")),
        }
        threading.Thread(target=feed, daemon=True).start()
        has_shards = lambda: re.search(r"live: [2-9] pieces", str(c.sql(f"EXPLAIN ANALYZE SELECT COUNT(*) FROM t WHERE {since(start)}")))
        for name, change in changes.items():
            counts["changes under several shards"] += bool(until(has_shards, 20, .3))
            opened = now_ms()
            time.sleep(.5)
            refresh(opened)
            print(name, flush=True)
            change()
            for _ in range(3):
                with is_feeding:
                    is_saved = lambda: c.sql("SELECT COUNT(*) FROM t", max_lag_ms=0)[0] == 200
                    need(promised(until(is_saved, 15), f"after {name}, events are not saved: {c.call('/v1/status')[1]['tables']}"), "a stall")
                    rows = c.rows("SELECT TIMESTAMP_TO_MILLIS(__time), a, b, v FROM t", cache=False)
                    for (sql, begin, key, value), cache in itertools.product(panels(opened), [True, False]):
                        met = [row[3] for row in rows if row[0] >= begin and str(row[1 + "ab".index(key)]) == str(value)]
                        promised((got := c.rows(sql, cache=cache)) == [[len(met), sum(met)]], f"after {name}, {sql} gives {got}, not {len(met), sum(met)}; cache: {cache}")
                        counts["answers"] += 1
                time.sleep(1.5)
        print(dict(counts))
        need(counts["changes under several shards"] == len(changes), "some changes met fewer than two shards")


run(main)
