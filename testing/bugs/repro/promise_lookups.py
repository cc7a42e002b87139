#!/usr/bin/env python3
"""Joins that look their keys up stay right while rows arrive, the dimension is replaced, and nodes die or pause.

This is a check, not one bug: it exits with 0 if Q21 of ../PROMISES.md held. Each version of the dimension gives its keys other
classes, and names itself in each group. So an answer says which version and how many facts it stands for, and must be right for those.
"""
import collections
import itertools
import threading

from harness import *

KEYS, LOADED, STEP, VERSIONS = 300_000, 300_000, 500, 6
START = 1_761_350_400_000
JOIN = "FROM facts f JOIN shops s USING (shop) {} JOIN people p USING (person) WHERE s.is_open GROUP BY 1"
# The first can run in the broker's process. A regular expression needs a worker process, which asks for the classes again.
QUERIES = [f"SELECT p.tier, COUNT(*), COUNT(DISTINCT f.person) {JOIN.format('LEFT')}",
           f"SELECT REGEXP_REPLACE(p.tier, 'x+', ''), COUNT(*), SUM(f.shop) {JOIN.format('LEFT')}"]


def fact(n):
    return {"__time": START + n, "person": n * 7919 % (KEYS // 2) * 2, "shop": n % 100}


def tier(person, version):
    return None if person % 14 == 0 else f"{version}/{person // (version + 2) % 5}"


def expected(query, version, rows, is_filtered):
    groups = collections.defaultdict(list)
    for row in itertools.islice((it for it in map(fact, itertools.count()) if it["shop"] < 90), rows):
        groups[None if is_filtered and row["person"] % 3 == 0 else tier(row["person"], version)].append(row)
    return {name: [len(its), sum(it["shop"] for it in its) if query else len({it["person"] for it in its})] for name, its in groups.items()}


def main():
    with Cluster("--threads", "2", "--servers", "3", token="t" * 40) as cluster:
        def put_people(version):
            people = [{"__time": START, "person": it, "tier": tier(it, version), "is_shown": it % 3 > 0} for it in range(KEYS) if it % 28]
            cluster.load("people", people, "--replace", "2025-10-25T00:00:00Z/2025-10-26T00:00:00Z")

        cluster.create("facts", {"person": "long", "shop": "long"}), cluster.load("facts", [fact(n) for n in range(LOADED)])
        cluster.create("shops", {"shop": "long", "is_open": "boolean"})
        cluster.load("shops", [{"__time": START, "shop": it, "is_open": it < 90} for it in range(100)])
        cluster.create("people", {"person": "long", "tier": "string", "is_shown": "boolean"}), put_people(0)
        ann = cluster.call("/v1/users", {"name": "ann"})[1]["token"]
        for table, where in {"facts": None, "shops": None, "people": "is_shown"}.items():
            need(cluster.call("/v1/users/ann/grants", {"table": table, "rights": ["read"], "where": where})[0] == 200, "no grant")
        window = "WHERE f.__time > '2025-01-01' AND"
        panels = [(query, token, QUERIES[query].replace("WHERE", window)) for query in (1, 0) for token in (None, ann)]
        committed, answers, is_over = [0], collections.Counter(), threading.Event()

        def ask(query, token, text):
            least = committed[0]
            status, reply = cluster.sql(text, token)
            answers[(query, bool(token), least, json.dumps(sorted(reply["rows"], key=str))) if status == 200 else reply["code"]] += 1

        def keep_asking():
            while not is_over.wait(0.05):
                for panel in panels:
                    ask(*panel)

        for query, token, text in panels:
            ask(query, token, text)
            need("looked person up" in str(cluster.sql(f"EXPLAIN ANALYZE {text}", token)), f"{text} makes no look-up")
        asker = threading.Thread(target=keep_asking, daemon=True)
        asker.start()
        victims = itertools.cycle(cluster.role("server") + cluster.role("ingester"))
        for version in range(1, VERSIONS):
            cluster.append("facts", [fact(LOADED + (version - 1) * STEP + n) for n in range(STEP)])
            put_people(version)
            committed[0] = version
            cluster.restart(next(victims))
            paused = next(victims)
            cluster.signal(paused, signal.SIGSTOP), time.sleep(1), cluster.signal(paused, signal.SIGCONT)
        need(asker.is_alive(), "the client failed")
        is_over.set(), asker.join()
        errors = {code: answers.pop(code) for code in list(answers) if isinstance(code, str)}
        for panel in panels:
            ask(*panel)
        print(f"{answers.total()} answers, of which {len(answers)} differ; errors: {errors}")
        promised("internal" not in errors and not any(isinstance(it, str) for it in answers), f"queries failed: {errors}, {list(answers)[-4:]}")
        for query, is_filtered, least, text in answers:
            given = {name: totals for name, *totals in json.loads(text)}
            version, rows = int(max(name or "" for name in given)[0]), sum(count for count, _ in given.values())
            promised(version >= least and rows >= LOADED * 0.9, f"after version {least} was committed, {QUERIES[query]} gave {text}")
            promised(given == expected(query, version, rows, is_filtered), f"{QUERIES[query]} gave {text}; with a row filter: {is_filtered}")


run(main)
