#!/usr/bin/env python3
"""Tries those promises that ../PROMISES.md has added on a second reading and that no bug's script covers.

This is a check, not one bug: it exits with 0 if every promise held.
"""
from _durable import *


def refusals_and_casts(c):
    c.create("t", {"n": "long", "s": "string"}, source={"partitions": 1})
    c.load("t", [{"__time": now_ms(), "n": n, "s": s} for n, s in [(1, "7"), (1, "x"), (None, None)]])
    for sql in ["SELECT n FROM t EXCEPT ALL SELECT n FROM t", "SELECT n FROM t INTERSECT ALL SELECT n FROM t", "SELECT DISTINCT ON (n) s FROM t ORDER BY s",
                "SELECT n FROM t TABLESAMPLE BERNOULLI (50)", "SELECT n FROM t a FULL JOIN t b USING (n)", "SELECT * FROM t a LEFT JOIN t b USING (n)",
                "SELECT REGEXP_LIKE(s, '(?=x)') FROM t", "SELECT CAST(s AS BIGINT) FROM t", "SELECT N FROM t"]:
        promised(c.sql(sql)[0] == 400, f"Q15: {sql} got {c.sql(sql)}")
    promised(c.rows("SELECT TRY_CAST(s AS BIGINT) FROM t ORDER BY 1") == [[None], [None], [7]], "Q15: TRY_CAST does not give null")


def refusal_is_not_recorded(c):
    delete = lambda: c.call("/v1/tables/later/delete", {"where": "n = 1"}, headers={"Idempotency-Key": "one"})
    need(delete()[0] == 404, "a deletion from a missing table was not refused")
    c.create("later", {"n": "long"})
    c.load("later", events(0, 3))
    promised(delete()[0] == 200 and count(c, "later") == 2, "C19: a copy of a refused request was not judged afresh")


def missing_values(c):
    c.create("cells", {"n": "long", "s": "string", "absent": "long"})
    c.cli("load", "cells", c.file("a.csv", "__time,n,s,other\n1700000000001,1,NA,x\n1700000000002,,,x\n"))
    c.cli("load", "cells", c.file("b.csv", "__time,n,s\n1700000000003,\\N,\\N\n1700000000004,4,NA\n"))
    c.cli("load", "cells", c.file("c.csv", "__time,n,s\n1700000000005,-,-\n"), "--null", "-")
    rows = c.rows("SELECT n, s, absent FROM cells ORDER BY __time")
    promised(rows == [[1, "NA", None], [None] * 3, [None] * 3, [4, "NA", None], [None] * 3], f"C20: the files gave {rows}")


def same_name_elsewhere(c):
    server = c.role("server")[0]
    server["argv"] = [it.replace(server["address"], "127.0.0.1:9911") for it in server["argv"]]
    c.restart(server)
    listed = lambda: [(it["address"], it["state"]) for it in c.call("/v1/status")[1].get("nodes", []) if it["name"] == server["name"]]
    promised(until(lambda: listed() == [("127.0.0.1:9911", "up")], 90), f"N10: the node is listed as {listed()}")
    promised(count(c) == 3, "N10: rows are missing afterwards")


def no_server(c):
    c.create("waiting", {"n": "long"}, source={"partitions": 1}, chunk="1s")
    for server in c.role("server"):
        c.signal(server, signal.SIGKILL)
    c.append("waiting", events(0, 100))
    promised(until(lambda: offsets(c, "waiting").get("sealed") == 100, 90) and count(c, "waiting") == 100, "F16: without servers, events do not count")
    for server in c.role("server"):
        c.restart(server, wipe=True)
    promised(until(lambda: offsets(c, "waiting").get("cut") == 100, 90) and count(c, "waiting") == 100, "F16: the handoff does not resume")


def main():
    with Cluster(*SMALL, *HASTY) as c:
        for scenario in refusals_and_casts, refusal_is_not_recorded, missing_values, same_name_elsewhere, no_server:
            scenario(c)


run(main)
