#!/usr/bin/env python3
"""Selective and whole scans of large files stay right while servers' copies rot, are zeroed or are cut short. Usage: [SEED [ROUNDS [cold]]]

Half the rounds restart the servers first, so that damage meets pages that have not been checked yet. With TMPDIR on a tmpfs, flips leave
no trace. On a disk, a restart also empties the page cache of those files. With `cold`, the damage is to the cache of ranges.
"""
import collections
import contextlib
import mmap
import os
import pathlib
import random
import signal
import sys
import threading
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from harness import DAY, Cluster, need, now_ms, promised, run, until

ROWS = 3_000_000


def questions(rng, rows):
    """Each is SQL with its answer. They go by the sort key, an index, the clustered copy, a dictionary, or by nothing."""
    for _ in range(40):
        a, b, c, word = rng.randrange(2000), rng.randrange(50_000), rng.randrange(300), rng.randrange(100, 1000)
        for where, mask in [(f"a = {a}", rows["a"] == a), (f"a BETWEEN {a} AND {a + 40} AND c < 100", (rows["a"] >= a) & (rows["a"] <= a + 40) & (rows["c"] < 100)),
                            (f"b = 'w{b}'", rows["b"] == b), (f"c = {c}", rows["c"] == c), (f"d = {c} AND c < {c}", (rows["d"] == c) & (rows["c"] < c)),
                            (f"b LIKE '%w{word}1%' OR b LIKE '%w{word}7%'", np.isin(rows["b"], [word * 10 + 1, word * 10 + 7]) | np.isin(rows["b"] // 10, [word * 10 + 1, word * 10 + 7])),
                            (f"v < {1 << 28} + {a}", rows["v"] < (1 << 28) + a)]:
            k, v = rows["k"][mask], rows["v"][mask]
            yield f"SELECT k, COUNT(*), SUM(v) FROM t WHERE {where} GROUP BY 1 ORDER BY 1", [[int(it), int((k == it).sum()), int(v[k == it].sum())] for it in np.unique(k)]
        yield f"SELECT v FROM t WHERE b = 'w{b}' ORDER BY v LIMIT 1000", [[int(it)] for it in np.sort(rows["v"][rows["b"] == b])]
        at = rng.randrange(ROWS)
        yield f"SELECT b, c FROM t WHERE a = {rows['a'][at]} AND v = {rows['v'][at]} LIMIT 1", [[f"w{rows['b'][at]}", int(rows["c"][at])]]


def spoil(rng, file, how):
    with contextlib.suppress(FileNotFoundError, ValueError), open(file, "r+b") as handle, mmap.mmap(handle.fileno(), 0) as content:
        if how == "cut":
            return handle.truncate(rng.randrange(len(content)))
        for _ in range(rng.choice([3, 300]) if how == "flip" else 5):
            at = rng.randrange(len(content) * 9 // 10)
            changed = bytes([content[at] ^ 1 << rng.randrange(8)])
            if how != "flip":
                size = min(4096, len(content) - at)
                changed = bytes(size) if how == "zero" else content[:size]
            content[at:at + len(changed)] = changed


def main():
    seed, rounds, is_cold = int((sys.argv[1:] or [1])[0]), int((sys.argv[2:] or [16])[0]), "cold" in sys.argv
    rng, numbers, start = random.Random(seed), np.random.default_rng(seed), now_ms() // DAY * DAY - 9 * DAY
    rows = {name: numbers.integers(0, end, ROWS) for name, end in {"a": 2000, "b": 50_000, "c": 300, "d": 300, "k": 5, "v": 1 << 36}.items()}
    asked, counts, stop = list(questions(rng, rows)), collections.Counter(), threading.Event()
    with Cluster("--servers", "2", "--ingesters", "1", "--threads", "2", "--memory", "4GiB", "--read-through-memory", "16MiB", "--backfill-cpu-percent", "100") as c:
        c.create("t", dict.fromkeys(rows, "long") | {"b": "string"}, chunk="1d", tuning="off", sort_by=["a"], indexes=["b"],
                 summaries=[{"cluster_by": ["c", "d"], "columns": ["k", "v"]}], **({"keep": {"local": "1d"}} if is_cold else {}))
        times = pa.array(start + numbers.integers(0, DAY, ROWS), pa.timestamp("ms", "UTC"))
        pq.write_table(pa.table(rows | {"__time": times, "b": [f"w{it}" for it in rows["b"].tolist()]}), f"{c.dir}/rows.parquet")
        c.cli("load", "t", f"{c.dir}/rows.parquet", "--holds", "events")
        is_settled = lambda: (it := c.call("/v1/status"))[0] == 200 and it[1]["settled"] and all(node["state"] == "up" for node in it[1]["nodes"])
        need(until(is_settled, 300), "the table does not settle")
        need(is_cold or until(lambda: "clustered" in str(c.rows(f"EXPLAIN {asked[3][0]}")), 120, 1), "no query reads the clustered copy")
        files = lambda servers: [it for node in servers for it in pathlib.Path(node["dir"]).rglob("*") if it.is_file() and it.stat().st_size > 20_000]
        state = "sound"

        def ask(rng):
            while not stop.wait(.02):
                (sql, right), before = rng.choice(asked), state
                status, reply = c.sql(sql, cache=rng.random() < .1, summaries=rng.random() < .7)
                counts["right answers" if status == 200 else f"errors while {before}"] += 1
                promised(status != 200 or reply["rows"] == right, f"{state}: {sql} gives {str(reply)[:200]}, not {str(right)[:200]}")
                promised(status == 200 or "restart" in (before, state), f"{state}: {sql} gets {status} {reply}")

        threads = [threading.Thread(target=ask, args=[random.Random(rng.random())], daemon=True) for _ in range(4)]
        for thread in threads:
            thread.start()
        for number in range(rounds):
            servers, how = rng.sample(c.role("server"), rng.choice([1, 2, 2])), ["flip", "zero", "cut", "misplace"][number % 4]
            if number // 4 % 2:
                state = "restart"
                for node in servers:
                    c.signal(node, signal.SIGKILL)
                time.sleep(.5)
                for file in files(servers):
                    with open(file) as handle:
                        os.fsync(handle.fileno())
                        os.posix_fadvise(handle.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                for node in servers:
                    c.restart(node)
                time.sleep(1)
                need(until(is_settled, 120), "the servers do not come back")
                time.sleep(2)
            state = f"round {number}, {how}"
            with contextlib.suppress(FileNotFoundError):
                for file in files(servers):
                    spoil(rng, file, how)
                    counts[f"files: {how}"] += 1
            time.sleep(6)
            for node in c.role("server"):
                if not promised(c.alive(node), f"{state}: a server has died"):
                    c.restart(node)
        stop.set()
        for thread in threads:
            thread.join()
        print(dict(counts))
        need(counts["files: flip"] and counts["right answers"] > 10 * rounds, "too little has happened")


run(main)
