"""pydruid, psycopg and psql, unmodified, against a cluster with visits.ndjson. `URL` and `PG` say where it is."""

import datetime
import decimal
import json
import os
import pathlib
import socket
import struct
import subprocess
import threading
import time
import unittest
import urllib.parse

import psycopg
import sqlalchemy
from pydruid.client import PyDruid
from pydruid.db import connect
from pydruid.db.exceptions import ProgrammingError
from pydruid.utils.aggregators import count, longsum
from pydruid.utils.filters import Bound, Dimension
from pydruid.utils.having import Aggregation
from pydruid.utils.postaggregator import Field

URL, PG = urllib.parse.urlparse(os.environ["URL"]), os.environ["PG"]
ROWS = [json.loads(line) for line in (pathlib.Path(__file__).parent / "visits.ndjson").read_text().splitlines()]
COLUMNS = ["__time", "site", "country", "bytes", "price"]
SITES = sorted({row["site"] for row in ROWS})
ENDLESS = "SELECT MAX(a.bytes + j.bytes) FROM " + ", ".join(f"visits {name}" for name in "abcdefghij")
UTC = datetime.timezone.utc


def visits(site):
    return sum(row["site"] == site for row in ROWS)


class Druid(unittest.TestCase):
    def test_db_api(self):
        cursor = connect(host=URL.hostname, port=URL.port, path="/druid/v2/sql/", scheme="http").cursor()
        # One of the sites ends in a backslash, after which pydruid would silently drop the rows.
        cursor.execute("SELECT site, COUNT(*) AS n FROM visits WHERE site <> %(no)s GROUP BY 1 ORDER BY 1", {"no": "'"})
        self.assertEqual([tuple(row) for row in cursor], [(site, visits(site)) for site in SITES])
        with self.assertRaisesRegex(ProgrammingError, "no column nothing"):
            cursor.execute("SELECT nothing FROM visits").fetchall()

    def test_sqlalchemy(self):
        engine = sqlalchemy.create_engine(f"druid://{URL.netloc}/druid/v2/sql/", pool_pre_ping=True)
        inspector = sqlalchemy.inspect(engine)
        self.assertIn("druid", inspector.get_schema_names())
        self.assertEqual(inspector.get_table_names("druid"), ["visits"])
        table = sqlalchemy.Table("visits", sqlalchemy.MetaData(), autoload_with=engine)
        self.assertEqual(table.columns.keys(), COLUMNS)
        query = sqlalchemy.select(sqlalchemy.func.count()).select_from(table).where(table.c.site == "b.org")
        self.assertEqual(engine.execute(query).scalar(), visits("b.org"))

    def test_native(self):
        client = PyDruid(URL.geturl(), "druid/v2")
        usual = dict(datasource="visits", intervals="2024-03-01/p1m", granularity="all", aggregations={"n": count("n")})
        series = client.timeseries(**{**usual, "granularity": "day"}, filter=Dimension("site") == "a.com")
        self.assertEqual(sum(day["result"]["n"] for day in series), visits("a.com"))
        top = client.topn(**usual, dimension="site", metric="n", threshold=1)
        self.assertEqual(top[0]["result"], [{"site": max(SITES, key=visits), "n": max(map(visits, SITES))}])
        groups = client.groupby(
            **{**usual, "aggregations": {"n": count("n"), "total": longsum("bytes")}},
            dimensions=["site"],
            post_aggregations={"mean": Field("total") / Field("n")},
            filter=Bound("bytes", "0", None, ordering="numeric"),
            having=Aggregation("n") > 0,
        )
        self.assertEqual(sum(it["event"]["total"] for it in groups), sum(max(row.get("bytes", 0), 0) for row in ROWS))
        self.assertEqual(client.time_boundary(datasource="visits")[0]["result"]["maxTime"], ROWS[-1]["__time"])
        self.assertEqual(list(client.segment_metadata(datasource="visits")[0]["columns"]), COLUMNS)
        self.assertEqual(len(client.scan(datasource="visits", intervals="2024/p1y", limit=7)[0]["events"]), 7)
        with self.assertRaisesRegex(OSError, "javascript"):
            client.timeseries(**{**usual, "aggregations": {"x": {"type": "javascript", "fieldNames": ["bytes"]}}})


class Postgres(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect(PG))

    def test_values_come_back_as_they_went(self):
        moment = datetime.datetime(1999, 3, 9, 1, 2, 3, 456000, UTC)
        values = (-7, 2**62, 0.1, float("-inf"), True, "ü'\\", "", None, moment)
        for binary in (False, True):
            for mark in ("%t", "%b"):
                for prepare in (False, True):
                    sql = "SELECT " + ", ".join([mark] * len(values))
                    self.assertEqual(self.connection.execute(sql, values, binary=binary, prepare=prepare).fetchone(), values)
                others = (decimal.Decimal("-12345.5"), moment.date(), moment.replace(tzinfo=None))
                row = self.connection.execute(f"SELECT {mark}, {mark}, {mark}", others, binary=binary).fetchone()
                self.assertEqual(row, (-12345.5, datetime.date(1999, 3, 9), moment))

    def test_arrays_and_json(self):
        sql = "SELECT ARRAY_CONCAT(ARRAY[site], %s), ARRAY_OVERLAP(ARRAY[site], %s), ARRAY_APPEND(%s, 3), PARSE_JSON(%s) FROM visits WHERE site = 'a.com' LIMIT 1"
        odd = ['"{,}"', None, ""]
        with psycopg.connect(PG) as connection:
            for binary in False, True:
                row = connection.execute(sql, [odd, ["x", "a.com"], [1, 2], '{"a": [1]}'], binary=binary).fetchone()
                self.assertEqual(row, (["a.com", *odd], True, [1, 2, 3], {"a": [1]}))

    def test_prepared_statements(self):
        for site in SITES * 3:
            sql = "SELECT COUNT(*) FROM visits WHERE site = %s AND __time > %s LIMIT %s"
            self.assertEqual(self.connection.execute(sql, (site, "2024-01-01", "1")).fetchall(), [(visits(site),)])

    def test_an_error_leaves_the_session_usable(self):
        with self.assertRaises(psycopg.errors.SyntaxError):
            self.connection.execute("SELECT (%s", (1,))
        self.assertRaises(psycopg.errors.InFailedSqlTransaction, self.connection.execute, "SELECT 1")
        self.connection.rollback()
        with self.assertRaises(psycopg.errors.FeatureNotSupported):
            self.connection.execute("UPDATE visits SET country = NULL")
        self.connection.rollback()
        self.assertEqual(self.connection.execute("SELECT 1").fetchone(), (1,))

    def test_settings(self):
        self.connection.autocommit = True
        self.connection.execute("SET TIME ZONE 'Asia/Kolkata'; SET statement_timeout = '200ms'")
        with self.assertRaises(psycopg.errors.QueryCanceled):
            self.connection.execute(ENDLESS)
        self.connection.execute("RESET statement_timeout")
        (day,) = self.connection.execute("SELECT DATE_TRUNC('day', MIN(__time)) FROM visits").fetchone()
        self.assertEqual(day.isoformat(), "2024-03-08T00:00:00+05:30")

    def await_endless(self, running):
        sql = "SELECT COUNT(*) FROM sys.queries WHERE state = 'running' AND query = %s"
        with psycopg.connect(PG) as other:
            while other.execute(sql, (ENDLESS,)).fetchone() != (running,):
                time.sleep(0.05)

    def test_cancelling(self):
        threading.Thread(target=lambda: (self.await_endless(1), self.connection.cancel())).start()
        with self.assertRaisesRegex(psycopg.errors.QueryCanceled, "cancelled"):
            self.connection.execute(ENDLESS)

    def test_leaving_cancels(self):
        with subprocess.Popen(["psql", PG, "-c", "SET statement_timeout = 0", "-c", ENDLESS]) as client:
            self.await_endless(1)
            client.kill()
        self.await_endless(0)

    def test_a_runaway_query_of_the_catalog_is_stopped(self):
        self.connection.autocommit = True
        endless = "WITH RECURSIVE t(n) AS (SELECT oid FROM pg_type UNION ALL SELECT n FROM t) SELECT COUNT(*) FROM t"
        self.connection.execute("SET statement_timeout = '300ms'")
        with self.assertRaises(psycopg.errors.QueryCanceled):
            self.connection.execute(endless)
        self.connection.execute("SET statement_timeout = 0")
        # The first takes its memory inside SQLite, which has an allocator of its own.
        sorting = endless.replace("COUNT(*) FROM t", f"n || '{'x' * 100_000}' FROM t ORDER BY 1")
        for greedy in (sorting, "SELECT * FROM pg_type, generate_series(1, 1e12::int8)", "SELECT pg_backend_pid()" + " + 1" * 5_000):
            with self.assertRaises(psycopg.errors.ProgramLimitExceeded):
                self.connection.execute(greedy)
        self.assertEqual(self.connection.execute("SELECT current_schema").fetchone(), ("druid",))

    def test_nonsense_ends_only_its_connection(self):
        hello = struct.pack("!ii", 16, 3 << 16) + b"user\0a\0\0"
        for nonsense in (b"GET / HTTP/1.1\r\n\r\n", b"\0" * 16, hello + b"B\0\0\0\x06\0\0", hello + b"P\0\0\0\x01!"):
            with socket.create_connection((self.connection.info.host, self.connection.info.port)) as raw:
                raw.sendall(nonsense)
                raw.shutdown(socket.SHUT_WR)
                while raw.recv(4096):
                    pass
        self.assertEqual(self.connection.execute("SELECT 1").fetchone(), (1,))

    def test_psql(self):
        psql = lambda command: subprocess.check_output(["psql", PG, "-XAtc", command], text=True).splitlines()
        self.assertEqual(psql("\\dt"), ["druid|visits|table|baton"])
        self.assertEqual(psql("\\dv sys.que*"), ["sys|queries|view|baton", "sys|query_log|view|baton"])
        self.assertEqual(psql("\\dn"), ["druid|baton", "sys|baton"])
        self.assertEqual(psql("\\dv"), [])
        self.assertEqual(psql("SELECT ';', COUNT(*) FROM visits; -- all"), [f";|{len(ROWS)}"])
        self.assertEqual(psql("SELECT column_name FROM information_schema.columns WHERE table_name = 'visits' ORDER BY ordinal_position"), COLUMNS)


unittest.main()
