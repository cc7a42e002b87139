"""With a driver's parameters, an `INSERT` of an older version still replaces a newer row, and two keys that differ in microseconds become one row.

That is so even if the parameter is a plain text. The same text in the statement, or as a parameter over HTTP, is handled rightly.
Promise: KY1 (docs/guides/changing-rows.md): the highest version wins, `INSERT` sees finer digits in a plain text, and a key rejects them.
Cause: a parameter gets its column's type, and is a timestamp of milliseconds before `Mapping::apply` in crates/api/src/statements/columns.rs sees it.
Right: the newer row stays, and the keys stay apart, or the statement is refused.
"""
import datetime

import psycopg
from _drivers_kit import ONE_OF_EACH, session
from _keys_kit import create
from _sql import control, right
from harness import Cluster, run

OLDER, NEWER = "2026-01-01 10:00:00.000100", "2026-01-01 10:00:00.000900"
PARAMETERS = {"inline": None, "text": str, "datetime": datetime.datetime.fromisoformat}


def main():
    with Cluster(*ONE_OF_EACH) as c, session() as it:
        def inserts(table, way, v, state):
            value, values = ("%s", [PARAMETERS[way](v)]) if PARAMETERS[way] else (f"'{v}'", None)
            try:
                return it.execute(f"INSERT INTO {table} (way, v, state) VALUES ('{way}', {value}, '{state}')", values)
            except psycopg.Error:
                return None

        columns = {"way": "string", "v": "timestamp", "state": "string"}
        create(c, "t", columns, key=["way"], version="v", replicas=1)
        create(c, "ticks", columns, key=["way", "v"], replicas=1)
        for way in PARAMETERS:
            check = control if way == "inline" else right
            c.load("t", [{"way": way, "v": NEWER, "state": "newer"}])
            inserts("t", way, OLDER, "older")
            check(c, f"SELECT state FROM t WHERE way = '{way}'", [["newer"]])
            if inserts("ticks", way, NEWER, "one") and inserts("ticks", way, OLDER, "another"):
                check(c, f"SELECT COUNT(*) FROM ticks WHERE way = '{way}'", [[2]])


run(main)
