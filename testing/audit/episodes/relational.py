"""Joins, subqueries, set operations and windows over two tables that grow during a storm. SQLite computes the right answers.

Both tables have the same columns, so names always clash. An answer names the offsets of both, and so the rows that SQLite is given.
"""

import collections
import json
import random
import re
import sqlite3

from .. import web
from ..data import DAY, HOUR
from ..table import now_ms
from .side_table import SideTable, answer_in_a_storm, definite, in_a_storm, require

EVIDENCE = ["right answers to relational queries"]
STORM_SECONDS, ASKERS, FIRST_ROWS = 12, 3, 25
TYPES = {"__time": "timestamp", "seq": "long", "id": "long", "k": "long", "s": "string", "t": "timestamp"}
CHOICES = dict(agg=["MIN", "MAX", "SUM", "COUNT"], cmp=["=", "<>", "<", "<=", ">", ">="], join=["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"],
               col=["id", "k"], neg=["", "NOT"], dir=["ASC", "DESC"], setop=["UNION", "UNION ALL", "INTERSECT", "EXCEPT"],
               frame=["2 PRECEDING AND CURRENT ROW", "1 PRECEDING AND 3 FOLLOWING", "CURRENT ROW AND UNBOUNDED FOLLOWING"], hours=["5", "24", "72"])
# {a} and {b} are the tables, each ? is a small number, and every other {name} is one of its CHOICES.
QUERIES = [
    "SELECT (SELECT {agg}({col}) FROM {a}), (SELECT {agg}({col}) FROM {a} WHERE k {cmp} ?), (SELECT {agg}({col}) FROM {b})",
    "SELECT seq FROM {a} WHERE id > (SELECT MIN(id) FROM {b}) AND id < (SELECT MAX(id) FROM {b})",
    "SELECT x.s, y.s, COUNT(*), {agg}(y.k) FROM {a} x {join} {b} y ON x.id = y.{col} AND x.k {cmp} ? GROUP BY 1, 2",
    "SELECT x.k, y.k, x.seq + 1 FROM {a} x {join} {b} y ON x.seq = y.id WHERE y.{col} IS NULL OR x.{col} {cmp} ?",
    "SELECT y.id, x.k + 1 FROM {a} x {join} {b} y ON x.seq = y.seq WHERE x.id IS NULL OR x.id {cmp} ?",
    "SELECT COUNT(*) FROM {a} x JOIN {b} y ON x.s IS NOT DISTINCT FROM y.s WHERE x.{col} = y.{col}",
    "SELECT seq FROM {a} x WHERE {neg} EXISTS (SELECT 1 FROM {b} y JOIN {a} z ON y.seq = z.k WHERE y.id = x.id AND z.id {cmp} x.k)",
    "SELECT seq FROM {a} WHERE {col} {neg} IN (SELECT {col} FROM {b} WHERE seq < 2 * ?)",
    "SELECT seq, (SELECT {agg}(y.k) FROM {b} y WHERE y.id = x.id) FROM {a} x",
    "SELECT seq, (SELECT SUM(y.k) FROM {b} y WHERE y.id = x.id HAVING COUNT(*) < ?) FROM {a} x",
    "WITH f AS (SELECT id, MIN(k) AS least FROM {a} GROUP BY id) SELECT DISTINCT f.id, y.s FROM f JOIN {b} y ON f.id = y.id GROUP BY f.id, y.s, y.k",
    "WITH f AS (SELECT id, MIN(k) AS least FROM {a} GROUP BY id) SELECT f.id, y.k, COUNT(*) FROM f JOIN {b} y ON f.id = y.id GROUP BY 1, 2 ORDER BY 1, 2 {dir}",
    "WITH c AS (SELECT k, -2 AS factor FROM {a}) SELECT SUM(k * ABS(factor)), COUNT(ABS(factor)) FROM c",
    "SELECT MIN(step), MAX(step) FROM (SELECT 1 AS step FROM {a} UNION ALL SELECT 2 FROM {b} WHERE k > 3 * ?) u",
    "SELECT {col}, s FROM {a} WHERE k {cmp} ? {setop} SELECT {col}, s FROM {b}",
    "SELECT seq, {agg}(k) OVER (PARTITION BY s ORDER BY seq ROWS BETWEEN {frame}) AS w FROM {a} ORDER BY w {dir}, seq",
    "SELECT w, COUNT(*) FROM (SELECT {agg}(k) OVER (PARTITION BY s ORDER BY seq ROWS BETWEEN {frame}) AS w FROM {a}) u GROUP BY w",
    "SELECT id, total, RANK() OVER (ORDER BY total {dir}), LAG(total) OVER (ORDER BY id) FROM (SELECT id, SUM(k) AS total FROM {b} GROUP BY id) u",
    "SELECT s, COUNT(DISTINCT id), {agg}(k) FILTER (WHERE id {cmp} ?) FROM {a} GROUP BY s HAVING COUNT(*) > (SELECT COUNT(*) FROM {b}) / 9",
    "SELECT COUNT(*) FROM {a} WHERE __time - t {cmp} INTERVAL '{hours}' HOUR",
    "SELECT x.id, COUNT(*) FROM {a} x JOIN {b} y ON x.id = y.id AND y.t BETWEEN x.t AND x.t + INTERVAL '{hours}' HOUR GROUP BY 1",
]


class Pair:
    def __init__(self, nemesis, tables):
        self.cluster, self.tables, self.counts = nemesis.cluster, tables, collections.Counter()
        self.sent = {table.name: [] for table in tables}

    def append(self, rng, table, size=None):
        rows, now = self.sent[table.name], now_ms()
        first = len(rows)
        for seq in range(first, first + (size or rng.randrange(1, 4))):
            values = [rng.randrange(12), rng.randrange(8), rng.choice(["a", "b", "c", ""]), now - rng.randrange(5 * DAY)]
            rows.append([now, seq, *(None if rng.random() < .15 else value for value in values)])
        lines = "\n".join(json.dumps(dict(zip(TYPES, row))) for row in rows[first:]).encode()
        _, reply = definite(self.cluster, f"{table.path}/events?partition=0&producer=p&sequence={first}", lines, timeout=4)
        require(reply.get("to") == len(rows), "append-once", f"the rows from {first} got {reply}")

    def request(self, rng, template):
        names = dict(zip("ab", rng.sample(list(self.sent), 2)))
        sql = re.sub(r"{(\w+)}", lambda found: names.get(found[1]) or rng.choice(CHOICES[found[1]]), template)
        if rng.random() < .5:
            sql = re.sub(r"\?", lambda _: str(rng.randrange(8)), sql)
        return dict(query=sql, parameters=[rng.randrange(8) for _ in range(sql.count("?"))], cache=rng.random() < .7, timeout_ms=20_000)

    def right_rows(self, request, offsets):
        reference = sqlite3.connect(":memory:")
        for name, rows in self.sent.items():
            reference.execute(f"CREATE TABLE {name} ({', '.join(TYPES)})")
            reference.executemany(f"INSERT INTO {name} VALUES ({', '.join('?' * len(TYPES))})", rows[:offsets.get(name, {}).get("0", 0)])
        sql = re.sub(r"INTERVAL '(\d+)' HOUR", lambda found: str(int(found[1]) * HOUR), request["query"])
        return [list(row) for row in reference.execute(sql, request["parameters"])]

    def judge(self, request, reply):
        """A wrong answer is recorded at once and the episode goes on, so that one bug does not hide the next."""
        if reply.get("code") == "unsupported":
            self.counts["relational queries that were refused"] += 1
            return
        right = "rows" in reply and self.right_rows(request, reply["as_of"]["offsets"])
        is_ordered = "ORDER BY" in request["query"].rsplit(")", 1)[-1]
        if "rows" not in reply:
            self.tables[0].broken("honest-errors", f"{request} got {reply}")
        elif reply["rows"] != right if is_ordered else sorted(reply["rows"], key=repr) != sorted(right, key=repr):
            self.tables[0].broken("relational", f"{request} at {reply['as_of']} gave {reply['rows']}, not {right}")
        else:
            self.counts["right answers to relational queries"] += 1

    def ask(self, rng):
        request = self.request(rng, rng.choice(QUERIES))
        if reply := answer_in_a_storm(web.call(rng.choice(self.cluster.brokers), "/v1/sql", request)):
            self.judge(request, reply)


def relational(nemesis):
    definition, rng = dict(chunk="10s", columns=[dict(name=name, type=kind) for name, kind in TYPES.items()]), random.Random(nemesis.rng.random())
    with SideTable(nemesis, "left", **definition) as left, SideTable(nemesis, "right", **definition) as right:
        pair = Pair(nemesis, [left, right])
        for table in pair.tables:
            table.create()
            pair.append(rng, table, FIRST_ROWS)
        with in_a_storm(left, STORM_SECONDS, [(pair.ask,)] * ASKERS + [(pair.append, table) for table in pair.tables]) as storm:
            storm.join()
        nemesis.recover()
        for template in QUERIES * 3:
            request = pair.request(rng, template)
            pair.judge(request, definite(nemesis.cluster, "/v1/sql", request)[1])
        nemesis.record.add("count", counts=pair.counts)


KINDS = [(relational,)]
