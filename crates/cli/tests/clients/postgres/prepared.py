"""A parameter means what its literal means, and a result has the columns that its driver was told, also once it is prepared.

`PG` is the address of an empty cluster, and `BATON` is the program that loads it.
"""

import json
import os
import pathlib
import subprocess
import tempfile
import time
import unittest
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import asyncpg
import psycopg

PG = os.environ["PG"]
ID = 2**53 + 1
NOON, DAY = datetime(2024, 3, 10, 12, tzinfo=timezone.utc), date(2024, 3, 10)
# psycopg prepares a statement once it has run five times.
USES = 8


def baton(*words, text):
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "input.json").write_text(text)
        subprocess.run([os.environ["BATON"], *words], cwd=folder, check=True)


def declare(verb, name, columns, *flags):
    columns = [{"name": name, "type": kind} for name, kind in {"__time": "timestamp", **columns}.items()]
    baton("table", verb, "input.json", *flags, text=json.dumps({"name": name, "columns": columns}))


def create(name, columns, rows):
    declare("create", name, columns)
    baton("load", name, "input.json", text="\n".join(json.dumps(row, default=lambda it: it.isoformat()) for row in rows))


def setUpModule():
    # asyncpg turns a date into the midnight of this zone, if it is told to send an instant.
    os.environ["TZ"] = "EST5"
    time.tzset()
    rows = [
        {"__time": NOON - timedelta(hours=4), "n": 1, "id": ID - 1, "due": DAY - timedelta(days=1)},
        {"__time": NOON, "n": 2, "id": ID, "due": DAY},
    ]
    create("t", {"n": "long", "id": "long", "due": "date"}, rows)


class Psycopg(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect(PG, autocommit=True))

    def test_parameters_keep_all_their_digits(self):
        just_after = NOON.replace(microsecond=500)
        for condition, value, wanted in [
            ("id = ?", Decimal(ID), [2]),
            ("id < ?", Decimal(ID) - Decimal("0.5"), [1]),
            ("id = ANY(?)", [Decimal(ID), Decimal(5)], [2]),
            ("n > ?", Decimal("1.99999999999999999999"), [2]),
            ("__time < ?", just_after, [1, 2]),
            ("__time >= ?", just_after, []),
            ("__time = ?", just_after, []),
            ("__time = ANY(?)", [just_after], []),
            ("__time < ?::timestamptz", just_after.replace(tzinfo=None), [1, 2]),
            ("__time BETWEEN ? AND NOW()", just_after, []),
        ]:
            for mark in ("%t", "%b") * USES:
                rows = self.connection.execute(f"SELECT n FROM t WHERE {condition.replace('?', mark)} ORDER BY n", [value])
                self.assertEqual([n for (n,) in rows], wanted, (condition, mark))

    def test_a_prepared_statement_follows_its_table(self):
        create("widened", {"cents": "long"}, [{"__time": NOON, "cents": 5}])
        for kind in ("long", "double"):
            declare("update", "widened", {"cents": kind}, "--yes")
            for _ in range(USES):
                self.assertEqual(self.connection.execute("SELECT SUM(cents) FROM widened", binary=True).fetchone(), (5,))

    def test_a_refused_fetch_takes_no_rows(self):
        self.connection.execute("DECLARE c CURSOR WITH HOLD FOR SELECT n FROM t ORDER BY n")
        link = self.connection.pgconn
        link.prepare(b"f", b"FETCH 1 FROM c")
        self.assertEqual(link.describe_prepared(b"f").fname(0), b"n")
        self.assertEqual(link.exec_prepared(b"f", []).get_value(0, 0), b"1")
        # The statement was described with other columns, so it is refused, and the rows stay for the next one.
        self.connection.execute("CLOSE c; DECLARE c CURSOR WITH HOLD FOR SELECT n AS other FROM t ORDER BY n")
        self.assertEqual(link.exec_prepared(b"f", []).error_field(psycopg.pq.DiagnosticField.SQLSTATE), b"0A000")
        self.assertEqual(self.connection.execute("FETCH ALL FROM c").fetchall(), [(1,), (2,)])


class Asyncpg(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.connection = await asyncpg.connect(PG)
        self.addAsyncCleanup(self.connection.close)

    async def test_parameters_have_the_types_that_postgres_infers(self):
        for sql, value, wanted in [
            ("SELECT n FROM t WHERE due = $1", DAY, [2]),
            ("SELECT n FROM t WHERE due BETWEEN $1 AND NOW()", DAY, [2]),
            ("SELECT n FROM t WHERE due IN ($1, CURRENT_DATE)", DAY, [2]),
            ("SELECT n FROM t WHERE LEAST(due, CURRENT_DATE) = $1", DAY, [2]),
            ("SELECT n FROM t WHERE DATE_TRUNC('month', due) = $1 ORDER BY n", DAY.replace(day=1), [1, 2]),
            ("SELECT n FROM t WHERE TIMESTAMPADD(DAY, 1, due) = $1", DAY, [1]),
            ("SELECT n FROM t WHERE CAST(due AS TIMESTAMP) = $1", DAY, [2]),
            ("SELECT n FROM t WHERE due = ANY($1)", [DAY], [2]),
            ("SELECT n FROM t WHERE $1 BETWEEN due AND due", DAY, [2]),
            ("SELECT n FROM t WHERE due >= COALESCE($1, due)", DAY, [2]),
            ("SELECT n FROM t WHERE due + INTERVAL '1' DAY = $1", DAY, [1]),
            ("SELECT n FROM t WHERE $1 IN (SELECT due FROM t WHERE n = 1) ORDER BY n", DAY - timedelta(days=1), [1, 2]),
            ("SELECT n FROM t WHERE CAST(__time AS DATE) = $1 ORDER BY n", DAY, [1, 2]),
            ("SELECT n FROM t GROUP BY n HAVING MAX(due) = $1", DAY, [2]),
            ("SELECT n FROM t GROUP BY n, CAST(__time AS DATE) HAVING CAST(__time AS DATE) = $1 ORDER BY n", DAY, [1, 2]),
            ("WITH d AS (SELECT n, CAST(due AS DATE) AS day FROM t) SELECT d.n FROM d JOIN t USING (n) WHERE day = $1", DAY, [2]),
            ("SELECT n FROM t WHERE __time >= $1 AND due = $1::date", NOON, [2]),
            ("SELECT n FROM t WHERE $1 IS NULL OR due = $1::date", DAY, [2]),
            ("SELECT SUM(n) * $1 FROM t", 0.5, [1.5]),
            ("SELECT $1 * COALESCE(SUM(n), 0) FROM t", 0.5, [1.5]),
            ("SELECT total / $1 FROM (SELECT SUM(n) AS total FROM t) s", 2, [1.5]),
            ("SELECT COALESCE(HUMAN_READABLE_DECIMAL_FORMAT(SUM(n)), $1) FROM t WHERE n > 5", "none", ["none"]),
            ("SELECT ABS(SUM(n)) * $1 FROM t", 0.5, [1.5]),
            ("SELECT SUM(n) OVER () * $1 FROM t", 0.5, [1.5, 1.5]),
            ("SELECT n FROM t GROUP BY n HAVING SUM(n) >= $1", 1.5, [2]),
            ("SELECT n FROM t GROUP BY n HAVING SUM(id) = $1", ID, [2]),
            ("SELECT n / COALESCE($1::float8, 2) FROM t ORDER BY n", None, [0.5, 1]),
            ("SELECT n FROM t ORDER BY n LIMIT $1", None, [1, 2]),
            ("SELECT n FROM t WHERE $1::bigint IS NULL OR n = $1 ORDER BY n", None, [1, 2]),
            ("SELECT n FROM t WHERE __time > $1", None, []),
            ("SELECT TIME_FLOOR(MAX(__time), 'PT1H', $1::timestamptz) FROM t", None, [NOON]),
            ("SELECT MAX(__time) + $1::interval FROM t", timedelta(milliseconds=-1500), [NOON - timedelta(seconds=1.5)]),
        ]:
            with self.subTest(sql):
                self.assertEqual([row[0] for row in await self.connection.fetch(sql, value)], wanted)

    async def test_a_number_beside_a_long_means_what_its_literal_means(self):
        for sql in [
            "SELECT n * ? FROM t ORDER BY n",
            "SELECT n / ? FROM t ORDER BY n",
            "SELECT id + ? FROM t ORDER BY n",
            "SELECT COUNT(*) * ? FROM t",
            "SELECT SUM(n * ?) FROM t",
            "SELECT n FROM t WHERE n >= ? ORDER BY n",
            "SELECT n FROM t WHERE id < ? ORDER BY n",
            "SELECT n FROM t WHERE n = ? ORDER BY n",
            "SELECT n FROM t WHERE id = ? ORDER BY n",
            "SELECT n FROM t WHERE n <> ? ORDER BY n",
            "SELECT n FROM t WHERE n IN (?, 7) ORDER BY n",
            "SELECT n FROM t WHERE n IN (SELECT n FROM t WHERE n BETWEEN ? AND 9) ORDER BY n",
            "SELECT SUM(id) + ? FROM t WHERE n = 2",
            "SELECT COALESCE(SUM(id), ?) FROM t WHERE n = 2",
            "SELECT COALESCE(SUM(n * 0.5), ?) FROM t WHERE n = 3",
            "SELECT n FROM t GROUP BY n HAVING SUM(n) - ? > 0 ORDER BY n",
        ]:
            for value in (2, 0.5, 1.5, ID, -20_000):
                if value == ID and "*" in sql:
                    continue
                with self.subTest(sql=sql, value=value):
                    wanted = [repr(row[0]) for row in await self.connection.fetch(sql.replace("?", str(value)))]
                    rows = await self.connection.fetch(sql.replace("?", "$1"), value)
                    self.assertEqual([repr(row[0]) for row in rows], wanted)

    async def test_a_list_keeps_its_fractions_and_its_digits(self):
        for column, values, wanted in [("n", [1.5, 2], [2]), ("n", [1, None], [1]), ("n", [], []), ("id", [ID], [2]), ("id", [ID, 0.5], [2])]:
            with self.subTest(values):
                rows = await self.connection.fetch(f"SELECT n FROM t WHERE {column} = ANY($1)", values)
                self.assertEqual([row[0] for row in rows], wanted)

    async def test_a_fraction_is_refused_where_the_driver_cannot_prepare_again(self):
        statement = await self.connection.prepare("SELECT n * $1 FROM t WHERE id = $2 LIMIT $3")
        self.assertEqual([kind.name for kind in statement.get_parameters()], ["numeric", "numeric", "int8"])
        self.assertEqual([await statement.fetchval(value, ID, 1) for value in (3, None)], [6, None])
        with self.assertRaisesRegex(asyncpg.PostgresError, "float8"):
            await statement.fetchval(0.5, ID, 1)

    async def test_a_cached_star_is_prepared_again(self):
        create("moved", {"clicks": "long", "cost": "long"}, [{"__time": NOON, "clicks": 1, "cost": 500}])
        for columns in (["clicks", "cost"], ["cost", "clicks"]):
            declare("update", "moved", dict.fromkeys(columns, "long"))
            self.assertEqual(dict(await self.connection.fetchrow("SELECT * FROM moved")), {"__time": NOON, "clicks": 1, "cost": 500})


unittest.main()
