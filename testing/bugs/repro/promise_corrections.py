#!/usr/bin/env python3
"""Checks V6 and V7 of PROMISES.md: how REPLACE and DELETE meet streams, loads, keys, rights, zones, roll-ups and repeats.

Needs the Python package psycopg.
"""
from _corrections_kit import (
    SMALL,
    START,
    gives,
    held_up,
    iso,
    refuses,
    saved,
    within,
)
from _secure import ADMIN, user
from harness import DAY, HOUR, Cluster, promised, run

FIRST = within(START, START + HOUR)
CORRECT = f"REPLACE INTO t OVERWRITE WHERE {FIRST} SELECT v * 10 AS v, k, __time FROM t WHERE {FIRST}"


def row(offset, v, k="a"):
    return {"__time": START + offset, "k": k, "v": v}


def values(c, *wanted, table="t"):
    gives(c, f"SELECT v FROM {table} ORDER BY 1", [[it] for it in wanted])


def check_replace(c):
    c.create("t", {"k": "string", "v": "long"})
    c.load("t", [row(0, 1), row(HOUR, 2)])
    saved(c, "t", [row(1, 3)])
    with held_up(c, CORRECT, "t") as running:
        saved(c, "t", [row(2, 4)])
    promised((reply := running.result())[0] == 200 and reply[1]["rows"][0][:2] == ["REPLACE", 2], f"REPLACE gave {reply}")
    saved(c, "t", [row(3, 5)])
    values(c, 2, 4, 5, 10, 30)
    c.cli("table", "rollback", "t", reply[1]["rows"][0][2], "--yes")
    values(c, 1, 2, 3, 4, 5)

    with held_up(c, CORRECT, "t") as running:
        c.call("/v1/tables/t/delete", {"interval": f"{iso(START + 1)}/{iso(START + 2)}"})
    promised("would undo" in str(running.result()), f"after a deletion in its time, REPLACE gave {running.result()}")
    refuses(c, f"REPLACE INTO t OVERWRITE WHERE {FIRST} SELECT * FROM t", "outside the replaced interval")
    for condition, words in {
        within(START + 1, START + HOUR): "whole chunks",
        f"{FIRST} AND k = 'a'": "one interval",
        f"{FIRST} OR {within(START + DAY, START + 2 * DAY)}": "one interval",
        "__time >= FLOOR(NOW() TO DAY)": "current time",
        "__time >= ?": "no parameters",
    }.items():
        refuses(c, f"REPLACE INTO t OVERWRITE WHERE {condition} SELECT * FROM t WHERE FALSE", words)
    refuses(c, "REPLACE INTO t SELECT * FROM t", "OVERWRITE ALL")
    refuses(c, "REPLACE INTO t OVERWRITE ALL SELECT __time, v + 1 AS w FROM t", "no column w")
    values(c, 1, 2, 4, 5)

    request = {"query": "REPLACE INTO t OVERWRITE ALL SELECT __time, v + 1 AS v FROM t PARTITIONED BY DAY CLUSTERED BY v"}
    first, second = (c.call("/v1/sql", request, headers={"Idempotency-Key": "once"})[1]["rows"] for _ in range(2))
    promised(first == second and "null in the new rows: k" in first[0][3], f"a repeat gave {first}, and then {second}")
    values(c, 2, 3, 5, 6)


def check_delete(c):
    c.create("d", {"k": "string", "v": "long"})
    c.load("d", [row(hour * HOUR, hour, "ab"[hour % 2]) for hour in range(12)] + [row(0, 12, None)])
    for condition, words in {
        "v IN (SELECT v FROM t)": "no subquery",
        "v > 0) OR (TRUE": "unexpected",
        "v > 0 LIMIT 1": "only a condition",
        "v > 0 RETURNING *": "only a condition",
        "RANDOM() < 0.5": "",
        "10 / v > 1": "could fail",
        "nothing = 1": "nothing",
        "": "",
    }.items():
        refuses(c, f"DELETE FROM d WHERE {condition}", words)
    two_hours = f"({within(START + HOUR, START + 2 * HOUR)} OR {within(START + 5 * HOUR, START + 7 * HOUR)})"
    for condition, count in {"FALSE": 0, "k = NULL": 0, f"{two_hours} AND k <> 'a'": 2}.items():
        promised((found := c.rows(f"DELETE FROM d WHERE {condition}")[0][1]) == count, f"{condition} deleted {found} rows")
    values(c, 0, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, table="d")

    import psycopg
    with psycopg.connect(f"host=127.0.0.1 user=admin password={ADMIN}", autocommit=True) as pg:
        promised((found := pg.execute("DELETE FROM d AS x WHERE x.k = %s AND v < %s", ("a", 3)).rowcount) == 2, f"{found} rows")
        pg.execute("SET TIME ZONE 'Asia/Tokyo'")
        # Noon there is 03:00 in UTC.
        noon, one = (f"TIMESTAMP '{iso(START)[:10]} {hour}:00:00'" for hour in (12, 13))
        pg.execute(f"DELETE FROM d WHERE __time = {one}")
        pg.execute(f"REPLACE INTO d (__time, v) OVERWRITE WHERE __time >= {noon} AND __time < {one} VALUES ({noon}, %s)", (33,))
    values(c, 6, 7, 8, 9, 10, 11, 12, 33, table="d")

    request = {"query": "DELETE FROM d"}
    first = c.call("/v1/sql", request, headers={"Idempotency-Key": "all"})[1]["rows"]
    saved(c, "d", [row(0, 1)])
    promised(c.call("/v1/sql", request, headers={"Idempotency-Key": "all"})[1]["rows"] == first, "a repeat got another reply")
    values(c, 1, table="d")


def check_rights(c):
    c.rows("CREATE VIEW plain AS SELECT * FROM d")
    for name, rights, where in [("writer", ["read", "write"], None), ("tenant", ["read"], "v = 1")]:
        token = user(c, name, "d", rights, where)
        for sql in ("DELETE FROM d WHERE v = 1", "REPLACE INTO d OVERWRITE ALL SELECT * FROM d"):
            refuses(c, sql, "no admin right", token=token)
    owner = user(c, "owner", "d", ["admin"])
    refuses(c, "REPLACE INTO d OVERWRITE ALL SELECT * FROM t", "no table t", token=owner)
    c.call("/v1/users/owner/grants", {"table": "t", "rights": ["read"], "where": "v = 5"})
    c.rows("REPLACE INTO d OVERWRITE ALL SELECT * FROM t", token=owner)
    values(c, 5, table="d")
    refuses(c, "DELETE FROM plain", "is a view")


def check_other_tables(c):
    c.create("keyed", {"k": "string", "v": "long"}, key=["k"])
    saved(c, "keyed", [row(0, 1, "a"), row(0, 2, "b"), row(0, 3, "a")])
    refuses(c, f"REPLACE INTO keyed OVERWRITE WHERE {FIRST} SELECT * FROM keyed", "OVERWRITE ALL")
    double = "REPLACE INTO keyed OVERWRITE ALL SELECT __time, k, 2 * v AS v FROM keyed"
    c.rows(double)
    values(c, 4, 6, table="keyed")
    with held_up(c, double, "keyed") as running:
        saved(c, "keyed", [row(0, 7, "a")])
    promised("has a key and has changed" in str(running.result()), f"after a change of a key, REPLACE gave {running.result()}")
    c.rows("DELETE FROM keyed WHERE v = 4")
    values(c, 7, table="keyed")

    c.create("once", {"k": "string", "v": "long"}, dedupe={"by": ["k"], "within": "1h"})
    saved(c, "once", [row(0, 1)], partition=None)
    c.rows("REPLACE INTO once OVERWRITE ALL SELECT __time, k, v + 1 AS v FROM once")
    saved(c, "once", [row(0, 1)], partition=None)
    values(c, 2, table="once")

    c.create("rolled", {"k": "string", "v": "long"}, keep={"raw": "1d"}, summaries=[{"by": ["k"], "aggregates": ["SUM(v)"]}])
    c.load("rolled", [row(0, 1, "a"), row(0, 2, "b")])
    refuses(c, "DELETE FROM rolled WHERE v = 1", "keep.raw")
    refuses(c, f"REPLACE INTO rolled OVERWRITE WHERE {FIRST} SELECT * FROM rolled", "keep.raw")
    c.rows("DELETE FROM rolled WHERE k = 'a'")
    gives(c, "SELECT k, SUM(v) FROM rolled GROUP BY 1", [["b", 2]])


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", token=ADMIN) as c:
        for check in (check_replace, check_delete, check_rights, check_other_tables):
            check(c)


run(main)
