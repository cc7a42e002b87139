#!/usr/bin/env python3
"""An `INSERT` that gives a string column a JSON parameter in one row and a string, written or bound, in another is refused. 0.4.0 stored both.

Promise: UP1: what worked in the last release goes on working.
Cause: `inserted_types` in crates/api/src/postgres/runner.rs leaves out each column that has a written string. The same list says which
JSON parameters go to a string column as text, so this one stays JSON. (Why a bound string has the same effect was not traced.)
Right: both rows are stored.
"""
import psycopg
from _drivers_kit import ONE_OF_EACH, session
from harness import Cluster, need, promised, run
from psycopg.types.json import Json


def main():
    with Cluster(*ONE_OF_EACH) as c, session() as it:

        def insert(table, second, *more):
            c.create(table, {"s": "string"})
            time = "TIMESTAMP '2026-01-01'"
            try:
                it.execute(f"INSERT INTO {table} (__time, s) VALUES ({time}, %s), ({time}, {second})", (Json({"a": 1}), *more))
            except psycopg.ProgrammingError as error:
                return False, f"the INSERT is refused: {error}"
            rows = c.rows(f"SELECT s FROM {table} ORDER BY s")
            return rows == [["null"], ['{"a": 1}']], f"the table has {rows}"

        need(*insert("alike", "%s", Json(None)))
        promised(*insert("bound", "%s", "null"))
        promised(*insert("written", "'null'"))


run(main)
