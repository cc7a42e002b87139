#!/usr/bin/env python3
"""Follows docs/guides/materialized-views.md over PostgreSQL's protocol, and then restores a backup that has a view.

Needs the Python package psycopg.
"""
import re
from pathlib import Path

from _corrections_kit import START, gives, saved
from _durable import SMALL, back_up, restore
from harness import HOUR, Cluster, need, promised, run, until


def follow_guide():
    import psycopg
    text = "".join(re.findall(r"```sql\n(.*?)```", Path("docs/guides/materialized-views.md").read_text(), re.DOTALL))
    steps = need(re.findall(r"([^;]+);\n((?:-- .*\n)*)", text), "the guide has no steps")
    with psycopg.connect("host=127.0.0.1 user=anyone", autocommit=True) as pg:
        for statement, shown in steps:
            cursor = pg.execute(statement)
            found = "".join(f"-- {' '.join(map(str, row)).lower()}\n" for row in cursor) if cursor.description else ""
            promised(found == shown, f"{statement} gave {found}")


def check_restore(c):
    c.create("t", {"v": "long"})
    saved(c, "t", [{"__time": START, "v": 1}])
    c.rows("CREATE MATERIALIZED VIEW v WITH (every = '1s') AS SELECT DATE_TRUNC('hour', __time) AS __time, SUM(v) AS v FROM t GROUP BY 1")
    for _ in range(20):
        c.rows("CREATE OR REPLACE VIEW before_a_snapshot AS SELECT 1")
    back_up(c)
    # The log keeps the event, and the load is lost with the catalog.
    saved(c, "t", [{"__time": START + HOUR, "v": 2}])
    c.load("t", [{"__time": START, "v": 40}])
    c.rows("REFRESH MATERIALIZED VIEW v")
    gives(c, "SELECT v FROM v ORDER BY __time", [[41], [2]])
    need(restore(c).returncode == 0, "the backup cannot be restored")
    promised(until(lambda: "[[1], [2]]" in str(c.sql("SELECT v FROM v ORDER BY __time")), 90), "the restored view has not caught up")


def main():
    with Cluster(*SMALL, "--snapshot-every", "10") as c:
        follow_guide()
        check_restore(c)


run(main)
