"""Results that are too large for the cluster's memory reach each client whole, or give it an error.

`PG` and `BATON_URL` are the addresses of an empty cluster whose nodes give a query little memory.
"""

import asyncio
import json
import os
import subprocess
import tempfile
import time
import unittest
import urllib.error
import urllib.request

import adbc_driver_postgresql.dbapi as adbc
import asyncpg
import connectorx
import psycopg
import psycopg2
import pyarrow
import pyarrow.parquet

PG = os.environ["PG"]
ROWS = 200_000
pg = psycopg.connect(PG, autocommit=True)


def setUpModule():
    times = pyarrow.array(range(1_700_000_000_000, 1_700_000_000_000 + ROWS), pyarrow.timestamp("ms"))
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        pyarrow.parquet.write_table(pyarrow.table({"__time": times, "n": range(ROWS), "s": [f"{n:x>100}" for n in range(ROWS)]}), file.name)
        subprocess.run([os.environ["BATON"], "load", "big", file.name], check=True)


def by_plain_query(sql):
    return [n for n, _ in pg.execute(sql)]


def by_cursor(sql):
    with psycopg2.connect(PG) as connection, connection.cursor("c") as cursor:
        cursor.itersize = 7_001
        cursor.execute(sql)
        return [n for n, _ in cursor]


def by_fetch_all(sql):
    with psycopg.connect(PG) as connection, connection.cursor("c", binary=True) as cursor:
        return [n for n, _ in cursor.execute(sql).fetchmany(3) + cursor.fetchall()]


def by_portal(sql):
    async def read():
        connection = await asyncpg.connect(PG)
        try:
            async with connection.transaction():
                return [row[0] async for row in connection.cursor(sql, prefetch=10_000)]
        finally:
            await connection.close()

    return asyncio.run(read())


def by_copy(sql):
    command = ["psql", PG, "-XAtc", f"COPY ({sql}) TO STDOUT CSV"]
    done = subprocess.run(command, check=False, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return [int(line.split(",")[0]) for line in done.stdout.splitlines()]


def by_adbc(sql):
    with adbc.connect(PG) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetch_arrow_table()[0].to_pylist()


def by_connectorx(sql):
    return connectorx.read_sql(PG, sql, return_type="arrow")[0].to_pylist()


CLIENTS = [by_plain_query, by_cursor, by_fetch_all, by_portal, by_copy, by_adbc, by_connectorx]


class Streams(unittest.TestCase):
    def test_the_result_does_not_fit_in_memory(self):
        request = urllib.request.Request(os.environ["BATON_URL"] + "/v1/sql", json.dumps({"query": "SELECT n, s FROM big"}).encode())
        with self.assertRaises(urllib.error.HTTPError) as refusal:
            urllib.request.urlopen(request)
        self.assertEqual(json.load(refusal.exception)["code"], "too_large")

    def test_each_client_gets_every_row_once(self):
        for read in CLIENTS:
            with self.subTest(read.__name__):
                self.assertTrue(sorted(read("SELECT n, s FROM big")) == list(range(ROWS)))

    def test_each_client_raises_a_failure_part_way(self):
        sql = f"SELECT 1 / (n - {ROWS // 2}) AS n, s FROM big"
        with psycopg.connect(PG) as connection, connection.cursor("c") as cursor:
            self.assertEqual(len(cursor.execute(sql).fetchmany(10)), 10)
            for fetch in [lambda: cursor.fetchmany(ROWS)] * 2 + [cursor.fetchall]:
                # The savepoint lets the transaction go on after the error.
                with self.assertRaisesRegex(psycopg.Error, "zero"), connection.transaction():
                    fetch()
            self.assertRaises(psycopg.Error, cursor.fetchall)
        for read in CLIENTS:
            with self.subTest(read.__name__):
                self.assertRaisesRegex(Exception, "zero|db error", read, sql)

    def test_joins_and_limits_stream_too(self):
        pg.execute("CREATE TABLE small (k) AS VALUES (1), (1), (2), (7)")
        partners = [n for n in range(ROWS) for k in (1, 1, 2) if n % 4 == k]
        self.assertTrue(sorted(by_adbc("SELECT n, s FROM small JOIN big ON n % 4 = k")) == partners)
        some = by_adbc(f"SELECT n, s FROM big LIMIT {ROWS - 9}")
        self.assertEqual((len(some), len(set(some))), (ROWS - 9, ROWS - 9))

    def test_a_file_whose_rows_have_one_time_streams(self):
        with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
            subprocess.run([os.environ["BATON"], "export", "SELECT n, s FROM big", file.name], check=True)
            subprocess.run([os.environ["BATON"], "load", "timeless", file.name, "--fixed-time", "2020-01-01"], check=True)
        self.assertTrue(sorted(by_adbc("SELECT n, s FROM timeless")) == list(range(ROWS)))
        # Of a cold file, a server fetches only the blocks that may match.
        cold = json.loads(subprocess.check_output([os.environ["BATON"], "table", "show", "timeless"])) | {"keep": {"local": "1d"}}
        subprocess.run([os.environ["BATON"], "table", "update", "-"], input=json.dumps(cold), text=True, check=True)
        deadline = time.monotonic() + 120
        while pg.execute("SELECT servers FROM sys.segments WHERE table_name = 'timeless'").fetchone()[0]:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        self.assertTrue(sorted(by_adbc("SELECT n, s FROM timeless WHERE n >= 30000")) == list(range(30_000, ROWS)))

    def test_a_cursor_keeps_its_version(self):
        pg.execute("CREATE TABLE copied AS SELECT * FROM big; CREATE VIEW pairs AS SELECT n, s FROM copied")
        with psycopg.connect(PG) as connection, connection.cursor("c") as cursor:
            first = cursor.execute("SELECT * FROM pairs").fetchmany(5)
            pg.execute("INSERT INTO copied SELECT * FROM big WHERE n < 9; DROP TABLE copied CASCADE")
            self.assertTrue(sorted(n for n, _ in first + cursor.fetchall()) == list(range(ROWS)))

    def test_closed_cursors_give_their_leases_back(self):
        for _ in range(20):
            with psycopg.connect(PG) as connection, connection.cursor("c") as cursor:
                self.assertTrue(cursor.execute("SELECT n, s FROM big").fetchone())

    def test_a_cursor_moves_past_many_rows(self):
        with psycopg.connect(PG) as connection, connection.cursor("c") as cursor:
            cursor.execute("SELECT n, s FROM big").scroll(ROWS - 2)
            self.assertEqual([len(cursor.fetchall()) for _ in range(2)], [2, 0])


unittest.main()
