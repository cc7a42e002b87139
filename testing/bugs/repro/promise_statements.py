#!/usr/bin/env python3
"""Checks V1, V2, V3 and V5 of PROMISES.md. Clients write, replace views and stream through two brokers, while nodes die and pause.

    promise_statements.py [SEED] [SECONDS]

Needs the Python package psycopg.
"""
import itertools
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _secure import ADMIN, user
from harness import DAY, HASTY, Cluster, call, need, now_ms, promised, run, until

ROWS = 30_000
PADDED = "SELECT __time, n, s FROM source"


def check_rights(c):
    c.create("secret", {"n": "long"})
    c.rows("CREATE TABLE own AS SELECT 0 AS n")
    c.rows("CREATE VIEW low AS SELECT n FROM source")
    c.rows("CREATE VIEW counted AS SELECT COUNT(*) AS n FROM low")
    c.rows("CREATE VIEW mixed AS SELECT n FROM low UNION ALL SELECT n FROM secret")
    c.rows("CREATE VIEW above AS SELECT COUNT(*) AS n FROM mixed")
    tenant = user(c, "tenant", "source", ["read"], "n < 7")
    for _ in range(3):
        seen = [c.rows("SELECT n FROM counted", token=it) for it in (ADMIN, tenant)]
        promised(seen == [[[ROWS]], [[7]]], f"a view gave an admin and a tenant {seen}")
        c.rows("SELECT * FROM above")
        for sql in ("SELECT * FROM above", "DESCRIBE above", "EXPLAIN SELECT * FROM above"):
            promised("there is no table above" in str(reply := c.sql(sql, tenant)), f"{sql} gave a tenant {reply}")
    for sql in ("SHOW TABLES", "SELECT * FROM INFORMATION_SCHEMA.VIEWS", "SELECT * FROM INFORMATION_SCHEMA.COLUMNS"):
        promised(not any(it in str(c.rows(sql, token=tenant)) for it in ("secret", "mixed", "above")), f"{sql} shows a hidden view")
    for sql in ("CREATE VIEW v AS SELECT 1", "CREATE TABLE t AS SELECT 1", "DROP VIEW low", "DROP TABLE source",
                "ALTER TABLE own RENAME TO t", "INSERT INTO own SELECT 1", "INSERT INTO source SELECT * FROM source"):
        promised((reply := c.sql(sql, tenant))[0] == 403, f"{sql} gave a tenant {reply}")
    c.call("/v1/users/tenant/grants", {"table": "own", "rights": ["write"]})
    promised(c.rows("INSERT INTO own SELECT n FROM low", token=tenant)[0][1] == 7, "a tenant copied rows that are hidden from it")
    everywhere = user(c, "everywhere", "*", ["read"])
    c.call("/v1/users/everywhere/grants", {"table": "own", "rights": ["read"], "where": "n = 3"})
    c.rows("ALTER TABLE own RENAME TO renamed")
    promised(c.rows("SELECT n FROM renamed", token=everywhere) == [[3]], "a renamed table lost a row filter")


class Clients:
    def __init__(self, c, seconds):
        self.c, self.end, self.keys = c, time.time() + seconds, itertools.count()

    def rounds(self):
        return itertools.takewhile(lambda number: number == 0 or time.time() < self.end, itertools.count())

    def once(self, sql, **headers):
        url = random.choice(self.c.role("broker"))["url"]
        return call(f"{url}/v1/sql", {"query": sql}, headers={"Authorization": f"Bearer {ADMIN}", **headers}, timeout=90)

    def surely(self, sql):
        key, replies = {"Idempotency-Key": str(next(self.keys))}, []
        until(lambda: replies.append(self.once(sql, **key)) or replies[-1][0] == 200, 120)
        need(replies[-1][0] == 200, f"{sql} got {replies[-1]}")
        return replies[-1][1]["rows"]

    def insert(self):
        for batch in self.rounds():
            self.surely(f"INSERT INTO target SELECT __time, n, {batch} FROM source")
            found = self.surely("SELECT batch, COUNT(*), SUM(n) FROM target GROUP BY 1 ORDER BY 1")
            promised(found == [[it, ROWS, sum(range(ROWS))] for it in range(batch + 1)], f"after insert {batch} the table has {found}")
        return f"{batch + 1} inserts"

    def create(self):
        refused = []
        for number in self.rounds():
            status, reply = self.once(f"CREATE TABLE made{number} AS {PADDED}")
            is_there = [f"made{number}", "TABLE"] in self.surely("SHOW TABLES")
            promised(is_there or status != 200, "a table that was made is not there")
            if status not in (0, 200) and reply["code"] != "outcome_unknown":
                refused.append([f"made{number}", "TABLE"])
            elif is_there:
                promised((found := self.surely(f"SELECT COUNT(*) FROM made{number}")) == [[ROWS]], f"a new table has {found} rows")
                self.surely(f"DROP TABLE made{number}")
        promised(not any(it in refused for it in self.surely("SHOW TABLES")), "a table that was refused is there")
        return f"{number + 1} tables ({len(refused)} refused)"

    def replace(self):
        for number in self.rounds():
            self.surely(f"CREATE OR REPLACE VIEW low AS SELECT n FROM source WHERE n < {number}")
            promised((found := self.surely("SELECT n FROM counted")) == [[number]], f"view {number} gave {found}")
            time.sleep(0.1)
        return f"{number + 1} views"

    def stream(self):
        import psycopg
        whole = failed = 0
        while time.time() < self.end + (0 if whole else 120):
            try:
                with psycopg.connect(f"host=127.0.0.1 user=admin password={ADMIN}") as connection, connection.cursor("c") as cursor:
                    cursor.itersize = 5_000
                    found = sorted(n for n, _ in cursor.execute("SELECT n, s FROM source"))
                promised(found == list(range(ROWS)), f"a cursor ended without an error after {len(found)} rows")
                whole += 1
            except psycopg.Error:
                failed += 1
            time.sleep(0.2)
        need(whole, "no cursor was read to its end")
        return f"{whole} cursors ({failed} failed)"


def main():
    seed, seconds = [*map(int, sys.argv[1:]), *(1, 12)[len(sys.argv) - 1:]]
    draw = random.Random(seed)
    with Cluster("--brokers", "2", "--threads", "2", "--node-memory", "4MiB", "--load-timeout", "15s", *HASTY, token=ADMIN) as c:
        c.create("source", {"n": "long", "s": "string"})
        c.load("source", [{"__time": now_ms() - DAY + n, "n": n, "s": f"{n:0200}"} for n in range(ROWS)])
        need(c.sql(PADDED)[1].get("code") == "too_large", "the rows fit in memory, and would not be streamed")
        c.create("target", {"n": "long", "batch": "long"})
        check_rights(c)
        clients = Clients(c, seconds)
        with ThreadPoolExecutor() as pool:
            running = [pool.submit(it) for it in (clients.insert, clients.create, clients.replace, clients.stream)]
            for _, role in zip(clients.rounds(), itertools.cycle(["server", "broker", "coordinator"])):
                time.sleep(draw.uniform(0.5, 2))
                node = draw.choice(c.role(role))
                if draw.random() < 0.7:
                    c.restart(node)
                else:
                    c.signal(node, signal.SIGSTOP)
                    time.sleep(draw.uniform(0.5, 4))
                    c.signal(node, signal.SIGCONT)
            print(*(it.result() for it in running), sep=", ")
        promised(until(lambda: (it := c.call("/v1/status"))[0] == 200 and "unfinished-" not in str(it), 90), "an unfinished table stays")


run(main)
