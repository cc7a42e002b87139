#!/usr/bin/env python3
"""A `NATURAL JOIN` with a table that `CREATE TABLE AS` made without a time has no rows.

Promise: SQ1: a query is answered rightly, or refused.
Cause: such a table gets a constant `__time`, which the join took for one of its keys.
Right: the rows of the join on the columns that were selected, or an error. Two such tables can still be joined.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("events", {"id": "long"})
        c.load("events", [{"__time": "2026-01-01", "id": id} for id in (1, 2)])
        c.rows("CREATE TABLE names AS SELECT 1 AS id, 'ann' AS name")
        c.rows("CREATE TABLE ages AS SELECT 1 AS id, 30 AS age")
        c.rows("CREATE VIEW all_names AS SELECT * FROM names")
        control(c, "SELECT id, name FROM events JOIN names USING (id)", [[1, "ann"]])
        control(c, "SELECT id, name FROM events NATURAL JOIN (SELECT id, name FROM names) n", [[1, "ann"]])
        control(c, "SELECT name, age FROM names NATURAL JOIN ages", [["ann", 30]])
        control(c, "SELECT COUNT(*) FROM events a NATURAL JOIN events b", [[2]])
        for rows in ["events NATURAL JOIN names", "names NATURAL JOIN events", "events NATURAL JOIN all_names",
                     "events NATURAL JOIN (SELECT * FROM names) n", "names NATURAL JOIN ages NATURAL JOIN events"]:
            right_or_refused(c, f"SELECT id, name FROM {rows}", [[1, "ann"]])
        right_or_refused(c, "SELECT id, name FROM events NATURAL LEFT JOIN names", [[1, "ann"], [2, None]])
        # The table's definition does not show that it has got real times, so the join is refused all the same.
        c.rows("CREATE TABLE scores AS SELECT id, id AS score FROM events WHERE id < 0")
        c.rows("INSERT INTO scores (__time, id, score) SELECT __time, id, id * 10 FROM events")
        control(c, "SELECT id, score FROM events JOIN scores USING (__time, id)", [[1, 10], [2, 20]])
        status, reply = c.sql("SELECT id, score FROM events NATURAL JOIN scores")
        promised(status == 400 and "write USING" in reply["message"], f"the join on inserted times got {status} {reply}")


run(main)
