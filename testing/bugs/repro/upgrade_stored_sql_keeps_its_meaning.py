"""What 0.4.1 has stored must not change with the rules of 0.5: views, computed columns, deletions and rolled-up days.

Promise: CHANGELOG.md: views, computed columns and stored conditions keep their meaning, and `RETURNING VARCHAR` reads a summary of the former order.
Right: the answers of 0.4.1 over both protocols, before and after the finish. Only new texts get the new meanings.
Needs: scripts/released-binary.
"""
from _drivers_kit import by_psycopg
from _life import QUICK, TODAY, rolled_up
from _sql import control, right
from _upgrade import V0_4_1, OldCluster
from harness import DAY, promised, run

A = "JSON_VALUE(j, '$.a')"
# A view's text, its answer, and what the same text gives after the finish, over PostgreSQL's protocol. None is a refusal.
VIEWS = [
    ("SELECT SUM(n) / 4 AS x FROM t", 1, 1.75),
    ("SELECT MAX(EXTRACT(EPOCH FROM __time)) % 60 AS x FROM t", 0, 0.5),
    (f"SELECT MAX({A}) AS x FROM t", "9", "10"),
    (f"SELECT n AS x FROM t ORDER BY {A} LIMIT 1", 4, 3),
    (f"SELECT COUNT(*) AS x FROM t WHERE {A} > '10'", 1, 0),
    (f"SELECT COUNT(*) AS x FROM t WHERE {A} > ALL (SELECT '10' || '')", 1, None),
    ("SELECT SUM(n * v) AS x FROM t, (SELECT '2.5' AS v) q", 14, None),
    ("SELECT COUNT(*) AS x FROM t NATURAL JOIN names", 0, None),
]


def main():
    with OldCluster(V0_4_1, *QUICK) as c:
        def load(table, age):
            c.load(table, [{"__time": TODAY - age * DAY + 500, "n": n, "j": {"a": a}} for n, a in [(3, 9), (4, 10)]], "--holds", "events")

        def check_stored(check):
            for number, (_, wanted, _) in enumerate(VIEWS):
                check(c, f"SELECT x FROM v{number}", [[wanted]])
                promised((given := by_psycopg(f"SELECT x FROM v{number}")) == [(wanted,)], f"v{number} gave {given}, not {wanted}")
            check(c, "SELECT MAX(JSON_VALUE(j, '$.a' RETURNING VARCHAR)), ANY_VALUE(JSON_VALUE(j, '$.a')) FROM rolled", [["9", "10"]])

        c.create("t", {"n": "long", "j": "json"})
        c.create("computed", {"n": "long", "j": "json", "is_high": {"type": "boolean", "as": f"{A} > '10'"}})
        c.create("rolled", {"n": "long", "j": "json"}, summaries=[{"by": [], "aggregates": [f"MAX({A})", f"ANY_VALUE({A})"]}], keep={"raw": "10d"})
        load("t", 1)
        load("rolled", 30)
        rolled_up(c, "rolled")
        c.rows("CREATE TABLE names AS SELECT 3 AS n")
        for number, (text, *_) in enumerate(VIEWS):
            c.rows(f"CREATE VIEW v{number} AS {text}")
        check_stored(control)
        c.upgrade(finish=False)
        check_stored(right)
        c.finish()
        check_stored(right)
        for text, _, wanted in VIEWS:
            given = by_psycopg(text)
            promised(isinstance(given, str) if wanted is None else given == [(wanted,)], f"{text} gave {given}, not {wanted}")
        status, reply = c.sql(f"SELECT MAX({A}) FROM rolled")
        promised(reply.get("code") == "rows_gone", f"the greatest number of a summary of the greatest text got {status} {reply}")
        table = c.call("/v1/tables/computed")[1]
        c.call("/v1/tables/computed", {**table, "columns": [*table["columns"], {"name": "more", "type": "long"}]}, method="PUT")
        load("computed", 1)
        right(c, "SELECT n FROM computed WHERE is_high", [[3]])


run(main)
