"""What life_sequences.py adds from seed 2,000 on: statements, loads on the servers, views, signed tokens and joins.

Half of the changes meet a node's death. Each is repeated until it has an outcome, and must then have happened exactly once.
"""
import itertools
import json
import os
import pathlib
import random
import runpy
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import HOUR, TESTKIT, need, promised, until

TOKENS = runpy.run_path(str(pathlib.Path(__file__).resolve().parents[2] / "audit/portal/tokens.py"))
# An insert copies rows among so many of the newest ids.
COPIED_IDS = 3_000
# The table `labels` has so many ids, which is enough for them to be looked up inside a scan.
LABELS = 60_000
# DuckDB reads the same texts. `{rows}` is a table or a view, and `{window}` a condition on `a`.
QUESTIONS = [
    "SELECT id % 5, COUNT(*), SUM(id) FROM {rows} a WHERE {window} GROUP BY 1",
    "SELECT label, COUNT(*), SUM(a.id) FROM {rows} a JOIN labels ON a.id = labels.id WHERE {window} GROUP BY 1",
    "SELECT label, COUNT(*) FROM {rows} a LEFT JOIN labels ON a.id = labels.id WHERE {window} GROUP BY 1",
    "WITH w AS (SELECT id FROM {rows} a WHERE {window}) SELECT COUNT(*), COUNT(y.id), SUM(x.id) FROM w x LEFT JOIN w y ON x.id = y.id + 1",
    "SELECT COUNT(*), SUM(gap * (id % 11)) FROM (SELECT id, id - LAG(id) OVER (PARTITION BY id % 7 ORDER BY id) AS gap FROM {rows} a WHERE {window}) g",
]
VIEWS = ["SELECT __time, id FROM t WHERE id % {} <> 1", "SELECT t.__time, t.id FROM t JOIN labels ON t.id = labels.id WHERE label <> {}"]


class Statements:
    def __init__(self, life: Any, dice: random.Random) -> None:
        """`life` is the script's `Run`, which has the cluster and the model."""
        self.life, self.c, self.dice, self.keys = life, life.c, dice, itertools.count()
        self.counts: Counter[str] = Counter()
        s3 = self.c.spawn([TESTKIT, "s3", f"{self.c.dir}/s3"], stdout=subprocess.PIPE)
        self.c.env.update(json.loads(need(s3.stdout.readline(), "S3 did not start"))["env"])
        life.db.execute(f"CREATE TABLE labels AS SELECT TIMESTAMP '2020-01-01' AS __time, i AS id, i % 4 AS label FROM range({LABELS}) r(i) WHERE i % 9 > 0")
        life.db.execute(f"COPY labels TO '{self.c.dir}/labels.parquet'")
        self.c.cli("load", "labels", f"{self.c.dir}/labels.parquet")
        key = TOKENS["Key"](f"{self.c.dir}/issuer.pem", "EdDSA")
        self.tokens = {tenant: key.token(aud="portal", sub=tenant, k=tenant) for tenant in "abc"}
        for path, body in [
            ("", {"name": "portal"}),
            ("/portal/trust", {"issuer": TOKENS["ISSUER"], "audience": "portal", "jwks": {"keys": [key.public()]}}),
            ("/portal/grants", {"table": "t", "rights": ["read"], "where": "k = CLAIM('k')"}),
            ("/portal/grants", {"table": "labels", "rights": ["read"]}),
        ]:
            need((reply := self.c.call(f"/v1/users{path}", body))[0] == 200, f"{path} got {reply}")
        self.do_view()

    def amid_a_fault(self, work: Callable[[], Any]) -> Any:
        with ThreadPoolExecutor(1) as pool:
            done = pool.submit(work)
            if self.dice.random() < 0.5:
                node = self.dice.choice(self.c.role(self.dice.choice(["server", "coordinator", "broker"])))
                time.sleep(self.dice.random() ** 2 * 0.5)
                self.counts["changes that met a death"] += not done.done()
                self.life.say("meanwhile restart", node["role"])
                self.c.restart(node)
                need(until(lambda: self.c.call("/v1/status")[0] == 200, 40), "no leader")
            return done.result()

    def change(self, statement: str) -> tuple[int, Any]:
        key, replies = {"Idempotency-Key": str(next(self.keys))}, []

        def has_outcome() -> bool:
            replies.append(self.c.call("/v1/sql", {"query": statement}, headers=key, timeout=90))
            return replies[-1][0] in (200, 400)

        need(self.amid_a_fault(lambda: until(has_outcome, 120)), f"{statement} got {replies[-1:]}")
        self.life.say(statement, len(replies), str(replies[-1])[:250])
        return replies[-1]

    def window(self) -> tuple[int, int, bool]:
        """Some time, and whether its raw rows may be gone."""
        start, end = self.life.interval()
        if self.dice.random() < 0.7:
            start, end = max(self.life.closed_end, 0), end + 2_000 * HOUR
        is_sampled = any(start < hour + HOUR and hour < end for it in self.life.sampled for hour in it["hours"])
        return start, end, start < self.life.closed_end or is_sampled

    def is_answered(self, what: str, reply: tuple[int, Any], may_be_gone: bool) -> bool:
        promised(reply[0] == 200 or may_be_gone and reply[0] == 400 and reply[1]["code"] == "rows_gone", f"{what} got {reply}")
        return reply[0] == 200

    def visible(self, condition: str, start: int, end: int) -> list[dict]:
        matches = self.life.matching(condition, max(start, self.life.visible_from), end)
        return [row for row in self.life.rows if row["id"] in matches and not row["hidden"]]

    def do_view(self) -> None:
        self.view = self.dice.choice(VIEWS).format(self.dice.randint(2, 4))
        promised((reply := self.change(f"CREATE OR REPLACE VIEW seen AS {self.view}"))[0] == 200, f"a view got {reply}")

    def do_insert(self) -> None:
        start, end, may_be_gone = self.window()
        condition = f"id > {self.life.ids - COPIED_IDS} AND ({self.life.condition()})"
        others = ", ".join(it["name"] for first, it in self.life.columns.items() if first != "id")
        reply = self.change(f"INSERT INTO t (__time, id, {others}) SELECT __time, id + {COPIED_IDS}, {others} FROM t a WHERE {condition} AND {within(start, end)}")
        if self.is_answered("an insert", reply, may_be_gone):
            copies = [{**it, "id": it["id"] + COPIED_IDS, "hidden": set(), "rolled": False, "draw": 0, "load": None} for it in self.visible(condition, start, end)]
            promised(reply[1]["rows"][0][1] == len(copies), f"an insert of {len(copies)} rows got {reply}")
            self.life.rows += copies
            self.counts["rows inserted"] += len(copies)
        self.life.ids += COPIED_IDS

    def do_copy(self) -> None:
        start, end, may_be_gone = self.window()
        condition = self.life.condition()
        reply = self.change(f"CREATE TABLE copied AS SELECT * FROM t a WHERE ({condition}) AND {within(start, end)}")
        if not self.is_answered("a copy", reply, may_be_gone):
            promised(self.c.call("/v1/tables/copied")[0] == 404, "a refused statement has left a table")
            return
        got, wanted = sorted(it for it, in self.c.rows("SELECT id FROM copied")), sorted(it["id"] for it in self.visible(condition, start, end))
        promised(got == wanted, f"a copy has {len(got)} rows, not {len(wanted)}, and differs in {list(set(got) ^ set(wanted))[:9]}")
        promised((reply := self.change("DROP TABLE copied"))[0] == 200, f"dropping a copy got {reply}")
        self.counts["rows copied"] += len(got)

    def do_bucket_load(self) -> None:
        rows, folder = self.life.make(), f"baton/{next(self.keys)}"
        os.makedirs(f"{self.c.dir}/s3/{folder}")
        for part in range(min(5, len(rows))):
            self.c.file(f"s3/{folder}/{part}.ndjson", "".join(json.dumps(row) + "\n" for row in rows[part::5]))

        def has_loaded() -> bool:
            done = self.c.cli("load", "t", f"s3://{folder}/", check=False)
            self.life.say("load from a bucket", len(rows), (done.stdout + done.stderr).strip()[-150:])
            return done.returncode == 0

        if rows and promised(self.amid_a_fault(lambda: until(has_loaded, 120, 0.5)), "a load from a bucket keeps failing"):
            promised(has_loaded(), "a load from a bucket cannot be repeated")
            self.life.add(rows)
            self.counts["loads on the servers"] += 1

    def check(self) -> None:
        """The model's table `t` must have the rows that are not hidden."""
        for question in self.dice.sample(QUESTIONS, 3):
            (start, end, may_be_gone), rows = self.window(), self.dice.choice(["t", "seen"])
            tenant, options = self.dice.choice([None, None, *self.tokens]), self.dice.choice([{}, {}, {"partitioned": True}])
            query = question.format(rows=rows, window=within(start, end))
            reply = self.c.sql(query, tenant and self.tokens[tenant], **options)
            if self.is_answered(f"{query} {options} of {tenant}", reply, may_be_gone):
                own = self.life.text(f"{{k}} = '{tenant}'") if tenant else "true"
                source = f"(WITH own AS (SELECT * FROM t WHERE {own}) {(self.view if rows == 'seen' else 'SELECT * FROM t ').replace('FROM t ', 'FROM own t ')})"
                window = f"a.__time >= {max(start, self.life.visible_from)} AND a.__time < {end}"
                wanted = self.life.db.execute(question.format(rows=source, window=window)).fetchall()
                promised(Counter(map(tuple, reply[1]["rows"])) == Counter(wanted), f"{query} {options} gave {tenant} {reply[1]['rows']}, not {wanted}")
                self.counts["answers for tokens" if tenant else "answers for the admin"] += 1


def within(start: int, end: int) -> str:
    return f"a.__time >= MILLIS_TO_TIMESTAMP({start}) AND a.__time < MILLIS_TO_TIMESTAMP({end})"
