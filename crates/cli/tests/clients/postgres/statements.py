"""Views, and the statements that write, on every protocol. `PG` and `BATON_URL` are the addresses of an empty cluster."""

import asyncio
import json
import os
import subprocess
import tempfile
import time
import unittest
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import sqlalchemy

PG, URL = os.environ["PG"], os.environ["BATON_URL"]
ROWS = 20_000
pg = psycopg.connect(PG, autocommit=True)


def baton(*words, stdin=""):
    return subprocess.run([os.environ["BATON"], *words], input=stdin, text=True, check=True, stdout=subprocess.PIPE).stdout


def create(name, columns, verb="create", **settings):
    columns = [{"name": it, **(kind if isinstance(kind, dict) else {"type": kind})} for it, kind in {"__time": "timestamp", **columns}.items()]
    baton("table", *verb.split(), "-", stdin=json.dumps({"name": name, "columns": columns, **settings}))


def call(path, body=None, **headers):
    try:
        return json.load(urllib.request.urlopen(urllib.request.Request(URL + path, body and json.dumps(body).encode(), headers)))
    except urllib.error.HTTPError as error:
        return json.load(error)


def rows(sql, *parameters):
    return pg.execute(sql, parameters or None).fetchall()


def until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def setUpModule():
    create("sales", {"shop": "string", "cents": "long"}, summaries=[{"by": ["shop"], "aggregates": ["COUNT(*)", "SUM(cents)"]}])
    events = (json.dumps({"__time": 1_700_000_000_000 + 20_000 * it, "shop": f"s{it % 4}", "cents": it}) for it in range(ROWS))
    with tempfile.NamedTemporaryFile("w", suffix=".ndjson") as file:
        print(*events, sep="\n", file=file, flush=True)
        baton("load", "sales", file.name)


class Case(unittest.TestCase):
    def refused(self, sql, words):
        with self.assertRaisesRegex(psycopg.Error, words):
            pg.execute(sql)


class Views(Case):
    def test_each_protocol_makes_lists_describes_and_drops_them(self):
        protocols = [
            lambda sql: call("/v1/sql", {"query": sql})["rows"],
            lambda sql: call("/druid/v2/sql", {"query": sql, "resultFormat": "array"}) + [],
            lambda sql: json.loads(baton("sql", "--format", "json", sql))["rows"],
            lambda sql: (it := pg.execute(sql)).description and [list(row) for row in it],
        ]
        for ask in protocols:
            ask('/* a */ CREATE VIEW druid."By-shop" (shop, total) AS (SELECT shop, SUM(cents) FROM sales GROUP BY 1); -- b')
            self.assertIn(["By-shop", "VIEW"], ask("SHOW TABLES"))
            self.assertIn(["sales", "TABLE"], ask("show tables;"))
            self.assertEqual(ask('DESCRIBE "By-shop"'), [["shop", "string"], ["total", "long"]])
            self.assertEqual(ask("""SELECT druid."By-shop".total FROM druid."By-shop" WHERE shop = 's1'"""), [[sum(range(1, ROWS, 4))]])
            ask('DROP VIEW "By-shop"')
            ask('DROP VIEW IF EXISTS "By-shop"')
            self.assertNotIn(["By-shop", "VIEW"], ask("SHOW TABLES"))

    def test_summaries_and_the_cache_serve_them(self):
        pg.execute("CREATE VIEW receipts AS SELECT __time AS at, shop AS store, cents FROM sales WHERE __time < NOW()")
        pg.execute("CREATE VIEW daily AS SELECT DATE_TRUNC('day', at) AS day, store, SUM(cents) AS cents FROM receipts GROUP BY 1, 2")
        window = "{0} >= TIMESTAMP '2023-11-16' AND {0} < TIMESTAMP '2023-11-18'"
        expected = rows(f"SELECT shop, SUM(cents) FROM sales WHERE {window.format('__time')} GROUP BY 1 ORDER BY 1")
        for view, column in [("receipts", "at"), ("daily", "day")]:
            sql = f"SELECT store, SUM(cents) FROM {view} WHERE {window.format(column)} GROUP BY 1 ORDER BY 1"
            until(lambda sql=sql: "raw: 0 files" in str(rows(f"EXPLAIN {sql}")))
            self.assertEqual(rows(sql), expected)
            until(lambda sql=sql: "cache: the whole result" in str(rows(f"EXPLAIN ANALYZE {sql}")))

    def test_a_replaced_view_shows_in_the_next_answer_of_a_cached_plan(self):
        pg.execute("CREATE VIEW low AS SELECT cents FROM sales; CREATE VIEW high AS SELECT * FROM low")
        for limit in range(1, 9):
            pg.execute(f"CREATE OR REPLACE VIEW low AS SELECT cents FROM sales WHERE cents < {limit}")
            self.assertEqual([rows("SELECT COUNT(*) FROM high WHERE cents >= %s", it) for it in (0, 1)], [[(limit,)], [(limit - 1,)]])

    def test_a_reader_captures_none_of_their_names(self):
        create("items", {"a": "long", "cents": "long"})
        pg.execute("CREATE VIEW counted AS SELECT COUNT(*) AS n FROM sales; CREATE VIEW priced AS SELECT a FROM items WHERE cents > 0")
        pg.execute("CREATE VIEW whole AS SELECT * FROM items")
        self.assertEqual(rows("WITH sales AS (SELECT 1) SELECT n FROM counted"), [(ROWS,)])
        self.assertEqual(rows("WITH counted AS (SELECT n + 1 AS n FROM counted) SELECT n FROM counted"), [(ROWS + 1,)])
        create("items", {"new": "long", "a": "double", "cents": "long"}, "update --yes")
        self.assertEqual(rows("DESCRIBE whole"), [("__time", "timestamp"), ("a", "double"), ("cents", "long")])
        create("items", {"a": "double"}, "update --yes")
        self.refused("SELECT (SELECT MAX(a) FROM priced) FROM sales", "in the view priced: there is no column cents")
        self.refused("SELECT * FROM whole", "in the view whole: there is no column cents")
        baton("table", "drop", "items", "--yes")
        self.refused("SELECT * FROM whole", "in the view whole: there is no table items")

    def test_names_and_dependencies(self):
        pg.execute("CREATE VIEW a AS SELECT 1 AS x; CREATE VIEW b AS SELECT * FROM a; CREATE VIEW c AS SELECT * FROM b")
        for sql, words in {
            "CREATE VIEW a AS SELECT 2": "a view a already",
            "CREATE OR REPLACE VIEW sales AS SELECT 2": "a table sales already",
            "CREATE TABLE a AS SELECT 2 AS x": "a view a already",
            "CREATE OR REPLACE VIEW a AS SELECT * FROM c": "would read itself",
            "CREATE VIEW d AS SELECT 1 AS x, 2 AS x": "two columns",
            "CREATE VIEW d AS SELECT nope FROM sales": "no column nope",
            "CREATE VIEW d AS SELECT ? AS x": "parameters",
            "CREATE VIEW d AS EXPLAIN SELECT 1": "unexpected",
            "CREATE VIEW sys.d AS SELECT 1": "schema druid",
            "DROP VIEW a": "the view b reads a",
            "DROP VIEW c, b": "unexpected",
            "DROP VIEW sales": "is a table",
            "DROP TABLE a": "is a view",
            "INSERT INTO a SELECT 1": "is a view",
            'CREATE TABLE d AS SELECT 1 AS " "': "more than spaces",
            "CREATE TABLE d (x BIGINT)": "SQL can make these changes",
        }.items():
            self.refused(sql, words)
        self.assertIn("a view a", call("/v1/tables", {"name": "a", "columns": [{"name": "__time", "type": "timestamp"}]})["message"])
        pg.execute("ALTER VIEW a RENAME TO former")
        self.refused("ALTER VIEW c RENAME TO a", "would read itself")
        pg.execute("ALTER TABLE former RENAME TO a; DROP VIEW a CASCADE")
        self.assertFalse({"a", "b", "c"} & {name for name, _ in rows("SHOW TABLES")})

    def test_views_that_double_at_each_level_are_refused(self):
        pg.execute("CREATE VIEW twice0 AS SELECT 1 AS x")
        with self.assertRaisesRegex(psycopg.Error, "too many joins"):
            for it in range(20):
                pg.execute(f"CREATE VIEW twice{it + 1} AS SELECT x FROM twice{it} UNION ALL SELECT x FROM twice{it}")

    def test_the_catalogs_list_them(self):
        pg.execute("CREATE VIEW listed AS SELECT shop FROM sales")
        inspector = sqlalchemy.inspect(sqlalchemy.create_engine(PG.replace("postgresql:", "postgresql+psycopg:")))
        self.assertIn("listed", set(inspector.get_view_names()) - set(inspector.get_table_names()))
        self.assertEqual([it["name"] for it in inspector.get_columns("listed")], ["shop"])
        self.assertEqual(inspector.get_view_definition("listed"), "SELECT shop FROM sales")
        sql = "SELECT VIEW_DEFINITION FROM INFORMATION_SCHEMA.VIEWS WHERE TABLE_NAME = 'listed'"
        self.assertEqual((rows(sql), call("/v1/sql", {"query": sql})["rows"]), ([("SELECT shop FROM sales",)], [["SELECT shop FROM sales"]]))


class Writes(Case):
    def test_a_table_keeps_every_type_of_its_query(self):
        query = """SELECT __time, cents, cents / -8.0 AS x, NULLIF(shop, 's1') AS shop, cents > 5 AS big, CAST(__time AS DATE) AS day,
            ARRAY[shop, NULL] AS tags, ARRAY[cents * 1.0] AS numbers, JSON_OBJECT(KEY 'n' VALUE cents) AS about FROM sales WHERE cents < 99"""
        self.assertEqual(pg.execute(f"CREATE TABLE typed AS {query}").statusmessage, "SELECT 99")
        self.assertEqual(rows("DESCRIBE typed"), rows(f"DESCRIBE {query}"))
        self.assertEqual(rows("SELECT * FROM typed ORDER BY cents"), rows(f"{query} ORDER BY cents"))
        self.assertEqual(pg.execute("INSERT INTO typed SELECT * FROM typed WHERE cents < %s", [10]).rowcount, 10)
        pg.execute("CREATE TABLE IF NOT EXISTS typed AS SELECT 1 AS x; ALTER TABLE typed RENAME TO retyped")
        self.assertEqual(rows("SELECT COUNT(*) FROM retyped"), [(109,)])

    def test_columns_go_by_position_or_by_list(self):
        pg.execute("CREATE TABLE rates (name, rate) AS SELECT 'a', 0.5 WHERE FALSE")
        pg.execute("INSERT INTO rates VALUES ('b', 1); INSERT INTO rates (rate) (SELECT NULL); INSERT INTO rates (rate, name) SELECT 2.5, 'c'")
        self.assertEqual(rows("SELECT name, rate, TIMESTAMP_TO_MILLIS(__time) FROM rates ORDER BY 1"), [(None, None, 0), ("b", 1.0, 0), ("c", 2.5, 0)])
        self.refused("INSERT INTO rates SELECT 1, 2", "name is a string, but the query gives a long")
        self.refused("INSERT INTO rates SELECT 'd', 9007199254740993", "cast it")
        self.refused("INSERT INTO rates (name) SELECT 'd', 1", "2 columns")
        self.refused("INSERT INTO rates (name, name) SELECT 'd', 'e'", "two columns")
        self.refused("INSERT INTO sales (shop) SELECT 'd'", "needs a time")
        self.refused("INSERT INTO sales (__time) SELECT NULL", "__time")
        create("shaped", {"n": {"type": "long", "from": "a.n"}, "twice": {"type": "long", "as": "n * 2"}})
        self.refused("INSERT INTO shaped SELECT NOW(), 1", "give the column twice")
        create("shaped", {"m": {"type": "double", "was": "n"}}, "update --yes")
        pg.execute("INSERT INTO shaped SELECT NOW(), 1.5")
        self.assertEqual(rows("SELECT m FROM shaped"), [(1.5,)])

    def test_times_and_dates_may_be_text(self):
        create("dated", {"day": "date"})
        with psycopg.connect(PG, autocommit=True) as zoned:
            zoned.execute("SET TIME ZONE 'Asia/Tokyo'")
            zoned.execute("INSERT INTO dated VALUES ('2020-01-08 10:00:00', '2020-01-09'), ('2020-01-08T01:00:00Z', NULL)")
        self.assertEqual(rows("SELECT CAST(day AS VARCHAR) FROM dated WHERE __time = '2020-01-08 01:00:00' ORDER BY 1"), [(None,), ("2020-01-09",)])
        self.refused("INSERT INTO dated VALUES ('soon', NULL)", "which 'soon' is not")
        self.refused("INSERT INTO dated VALUES ('2020-01-08', '2020-01-09 10:00')", "day is a date")

    def test_a_syntax_error_names_its_place_in_the_whole_statement(self):
        for sql, place in {
            "INSERT INTO sales VALUES (1) ON CONFLICT": "Line: 1, Column: 30",
            "CREATE VIEW v (a)\nAS SELECT 1 1": "Line: 2, Column: 13",
            "CREATE TABLE t AS\n  SELECT 1\n 1": "Line: 3, Column: 2",
        }.items():
            self.assertIn(place, call("/v1/sql", {"query": sql})["message"])

    def test_in_a_table_with_a_key_the_last_row_wins(self):
        table = {"name": "latest", "key": ["shop"], "columns": [{"name": "shop", "type": "string"}, {"name": "note", "type": "string"}]}
        baton("table", "create", "-", stdin=json.dumps(table))
        # The rows fill several files.
        pg.execute("INSERT INTO latest SELECT shop, RPAD(cents || '', 2000, ' ') FROM sales ORDER BY cents")
        pg.execute("INSERT INTO latest VALUES ('s0', 'new')")
        self.assertEqual(rows("SELECT TRIM(note) FROM latest ORDER BY shop"), [("new",), *((str(it),) for it in range(ROWS - 3, ROWS))])
        self.refused("INSERT INTO latest (note) SELECT 'x'", "key")

    def test_a_failure_in_the_last_row_leaves_nothing(self):
        pg.execute("CREATE TABLE wide AS SELECT __time, cents, REPEAT('x', 500) || cents AS s FROM sales")
        failing = f"SELECT CASE WHEN cents < {ROWS - 1} THEN __time END AS __time, cents, s FROM wide"
        self.refused(f"INSERT INTO wide {failing}", "__time")
        self.refused(f"CREATE TABLE failed AS {failing}", "__time")
        self.assertEqual(rows("SELECT COUNT(*) FROM wide"), [(ROWS,)])
        until(lambda: not any(it["name"].startswith(("unfinished", "failed")) for it in call("/v1/status")["tables"]))

    def test_of_rivals_for_a_name_one_wins_whole(self):
        with ThreadPoolExecutor(4) as pool:
            replies = list(pool.map(lambda n: call("/v1/sql", {"query": f"CREATE TABLE prize AS SELECT * FROM sales WHERE cents < {n}"}), range(1, 5)))
        [winner] = [it["rows"][0] for it in replies if it.get("code") != "conflict"]
        self.assertEqual(rows("SELECT COUNT(*) FROM prize"), [(winner[1],)])

    def test_nothing_is_written_twice_unasked(self):
        pg.execute("CREATE TABLE once AS SELECT 0 AS n")
        with ThreadPoolExecutor(3) as pool:
            replies = list(pool.map(lambda _: call("/v1/sql", {"query": "INSERT INTO once SELECT 1"}, **{"Idempotency-Key": "k"})["rows"], range(6)))
        self.assertEqual(replies, replies[:1] * 6)
        self.assertEqual(call("/v1/sql", {"query": "INSERT INTO once SELECT 9"}, **{"Idempotency-Key": "k"})["code"], "conflict")
        call("/druid/v2/sql", {"query": "INSERT INTO once VALUES (2), (3)", "context": {"sqlOuterLimit": 1}})
        self.refused("EXPLAIN ANALYZE INSERT INTO once SELECT 9", "not a query")

        async def prepared():
            connection = await asyncpg.connect(PG)
            await connection.prepare("INSERT INTO once SELECT 9")
            await connection.executemany("INSERT INTO once SELECT cents FROM sales WHERE cents = $1", [(4,), (5,)])
            with self.assertRaisesRegex(asyncpg.PostgresError, "a statement has failed"):
                async with connection.transaction():
                    portal = await connection.cursor("INSERT INTO once SELECT 6")
                    await portal.fetch(1)
                    portal._exhausted = False
                    with self.assertRaisesRegex(asyncpg.PostgresError, "has been run"):
                        await portal.fetch(1)
            await connection.close()

        asyncio.run(prepared())
        self.assertEqual(rows("SELECT n FROM once ORDER BY 1"), [(it,) for it in range(7)])

    def test_a_rollback_never_claims_to_undo_a_change(self):
        pg.execute("BEGIN; SELECT 1; DROP VIEW IF EXISTS absent; ROLLBACK")
        pg.execute("BEGIN; SAVEPOINT s; CREATE TABLE kept AS SELECT 1 AS n")
        self.refused("ROLLBACK TO s", "undone nothing")
        self.refused("ROLLBACK", "undone nothing")
        self.assertEqual(pg.info.transaction_status, psycopg.pq.TransactionStatus.IDLE)
        self.refused("INSERT INTO kept SELECT 2; SELECT nope", "earlier changes stay")
        self.assertEqual(rows("SELECT COUNT(*) FROM kept"), [(2,)])

    def test_a_read_only_transaction_changes_nothing(self):
        for start, end in [
            ("BEGIN READ ONLY", "ROLLBACK"),
            ("BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY", "ROLLBACK"),
            ("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "SET default_transaction_read_only = off"),
        ]:
            pg.execute(start)
            self.assertRaises(psycopg.errors.ReadOnlySqlTransaction, pg.execute, "DROP TABLE sales")
            pg.execute(end)
            self.assertEqual(rows("SHOW transaction_read_only"), [("off",)])

    def test_a_transaction_stops_at_an_error_and_settings_follow_it(self):
        tokyo, zone, mode = "SET TimeZone = 'Asia/Tokyo'", "SHOW TimeZone", "SHOW transaction_read_only"
        for steps, wanted in [
            (["BEGIN", "SELECT nope", "SELECT 1"], "25P02"),
            (["BEGIN", "SELEC", "BEGIN"], "25P02"),
            (["BEGIN", "SAVEPOINT s", "SELECT nope", "RELEASE s"], "25P02"),
            (["BEGIN", "SELECT nope", "ROLLBACK TO absent", "DROP TABLE sales"], "25P02"),
            (["BEGIN", "SELECT nope", "COMMIT"], "ROLLBACK"),
            (["BEGIN", "SAVEPOINT s", "SELECT nope", "ROLLBACK TO s", "SELECT 1"], 1),
            (["BEGIN", tokyo, "SELECT nope", "COMMIT", zone], "UTC"),
            ([f"{tokyo}; SELECT nope", zone], "UTC"),
            ([f"{tokyo}; COMMIT; SELECT nope", zone], "Asia/Tokyo"),
            (["BEGIN", "SAVEPOINT s", tokyo, "ROLLBACK TO s", "COMMIT", zone], "UTC"),
            (["BEGIN", "SAVEPOINT s", tokyo, "SAVEPOINT s", "ROLLBACK TO s", "COMMIT", zone], "Asia/Tokyo"),
            ([tokyo, "BEGIN", "RESET ALL", "ROLLBACK", zone], "Asia/Tokyo"),
            (["BEGIN READ ONLY", "DISCARD ALL", mode], "on"),
            (["BEGIN READ ONLY", "SET TRANSACTION READ WRITE", mode], "off"),
            (["BEGIN READ ONLY", "SELECT 1", "SET TRANSACTION READ WRITE"], "55000"),
            (["BEGIN READ ONLY", "RESET transaction_read_only"], "55000"),
            (["SET default_transaction_read_only = on", "BEGIN", "SET default_transaction_read_only = off", mode], "on"),
        ]:
            with self.subTest(steps), psycopg.connect(PG, autocommit=True) as session:
                for step in steps:
                    try:
                        reply = session.execute(step)
                        last = reply.fetchone()[0] if reply.description else reply.statusmessage
                    except psycopg.Error as error:
                        last = error.sqlstate
                self.assertEqual(last, wanted)


unittest.main()
