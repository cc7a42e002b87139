"""PostgreSQL's drivers and data frames, unmodified, against a cluster with visits.ndjson. `PG` is its address.

They also pass against a real PostgreSQL that has the same rows in `druid.visits`, so they expect nothing peculiar to Baton.
"""

import asyncio
import collections
import datetime
import io
import json
import os
import pathlib
import subprocess
import unittest

import adbc_driver_postgresql.dbapi as adbc
import asyncpg
import pandas
import polars
import psycopg
import psycopg2
import psycopg_pool
import pyarrow
import sqlalchemy
from sqlalchemy.ext.asyncio import create_async_engine

PG = os.environ["PG"]
ROWS = [json.loads(line) for line in (pathlib.Path(__file__).parent.parent / "visits.ndjson").read_text().splitlines()]
COLUMNS = ["__time", "site", "country", "bytes", "price"]
TYPES = ["timestamp with time zone", "text", "text", "bigint", "double precision"]
EXPECTED = [(datetime.datetime.fromisoformat(row["__time"]), *map(row.get, COLUMNS[1:])) for row in ROWS]
ALL = "SELECT * FROM visits ORDER BY __time"


def visits(*sites):
    return sum(row["site"] in sites for row in ROWS)


def psql(command):
    return subprocess.run(["psql", PG, "-XAtc", command], text=True, stdout=subprocess.PIPE, check=True).stdout.splitlines()


class SqlAlchemy(unittest.TestCase):
    def reflect(self, connection):
        inspector = sqlalchemy.inspect(connection)
        self.assertEqual(inspector.default_schema_name, "druid")
        self.assertIn("druid", inspector.get_schema_names())
        self.assertEqual(inspector.get_table_names(), ["visits"])
        self.assertEqual((inspector.has_table("visits"), inspector.has_table("nothing")), (True, False))
        others = (inspector.get_view_names, inspector.get_materialized_view_names, inspector.get_sequence_names)
        self.assertEqual([list_them() for list_them in (*others, inspector.get_temp_table_names)], [[]] * 4)
        metadata = sqlalchemy.MetaData()
        metadata.reflect(connection)
        table = metadata.tables["visits"]
        self.assertEqual(
            [(column.name, column.type.compile(connection.dialect), column.nullable) for column in table.columns],
            list(zip(COLUMNS, ["TIMESTAMP WITH TIME ZONE", "TEXT", "TEXT", "BIGINT", "DOUBLE PRECISION"], [False] + [True] * 4)),
        )
        recent = table.c["__time"] >= EXPECTED[0][0]
        query = sqlalchemy.select(sqlalchemy.func.count()).where(table.c.site.in_(["a.com", "b.org"]), recent).limit(1)
        self.assertEqual(connection.execute(query).scalar(), visits("a.com", "b.org"))

    def engines(self):
        for driver in ("psycopg", "psycopg2"):
            engine = sqlalchemy.create_engine(PG.replace("://", f"+{driver}://"), pool_pre_ping=True)
            self.addCleanup(engine.dispose)
            yield engine

    def test_reflection(self):
        for engine in self.engines():
            with engine.connect() as connection:
                self.reflect(connection)

    def test_reflection_over_asyncpg(self):
        async def reflect():
            engine = create_async_engine(PG.replace("://", "+asyncpg://"))
            async with engine.connect() as connection:
                await connection.run_sync(self.reflect)
            await engine.dispose()

        asyncio.run(reflect())

    def test_pandas(self):
        for engine in self.engines():
            for frame in (pandas.read_sql(ALL, engine), pandas.read_sql("visits", engine).sort_values("__time")):
                self.assertEqual(list(frame.columns), COLUMNS)
                self.assertEqual(list(frame["__time"]), [row[0] for row in EXPECTED])
                self.assertEqual(frame["bytes"].sum(), sum(row.get("bytes", 0) for row in ROWS))
            with engine.connect().execution_options(stream_results=True) as connection:
                self.assertEqual([len(part) for part in pandas.read_sql(ALL, connection, chunksize=16)], [16, 16, 8])


class Arrow(unittest.TestCase):
    def test_polars(self):
        for engine in ("connectorx", "adbc"):
            self.assertEqual(polars.read_database_uri(ALL, PG, engine=engine).rows(), EXPECTED)

    def test_connectorx_in_partitions_and_in_each_protocol(self):
        sql = "SELECT site, bytes FROM visits WHERE bytes IS NOT NULL"
        expected = sorted((row["site"], row["bytes"]) for row in ROWS if "bytes" in row)
        for protocol in ("binary", "csv", "cursor", "simple"):
            frame = polars.read_database_uri(sql, PG, protocol=protocol, partition_on="bytes", partition_num=3)
            self.assertEqual(sorted(frame.rows()), expected)

    def test_adbc(self):
        with adbc.connect(PG) as connection, connection.cursor() as cursor:
            types = [pyarrow.timestamp("us", "UTC"), pyarrow.string(), pyarrow.string(), pyarrow.int64(), pyarrow.float64()]
            self.assertEqual(connection.adbc_get_table_schema("visits").types, types)
            self.assertEqual(connection.adbc_current_db_schema, "druid")
            self.assertEqual(connection.adbc_get_info()["vendor_name"], "PostgreSQL")
            (catalog,) = connection.adbc_get_objects(catalog_filter="druid", db_schema_filter="druid").read_all().to_pylist()
            (table,) = catalog["catalog_db_schemas"][0]["db_schema_tables"]
            self.assertEqual([column["column_name"] for column in table["table_columns"]], COLUMNS)
            cursor.execute(ALL)
            self.assertEqual(cursor.fetchall(), EXPECTED)
            cursor.execute("SELECT COUNT(*) FROM visits WHERE site = $1", ("a.com",))
            self.assertEqual(cursor.fetchall(), [(visits("a.com"),)])


class Asyncpg(unittest.IsolatedAsyncioTestCase):
    async def test_a_pool(self):
        async with asyncpg.create_pool(PG, min_size=1, max_size=2) as pool:
            counts = [pool.fetchval("SELECT COUNT(*) FROM visits WHERE site = $1", "b.org") for _ in range(6)]
            self.assertEqual(await asyncio.gather(*counts), [visits("b.org")] * 6)
            self.assertEqual(await pool.fetchval("SELECT COUNT(*) FROM visits WHERE site = ANY($1)", ["b.org"]), visits("b.org"))
            # The driver asks the catalog what an array of bigint is, in a recursive query.
            self.assertEqual(await pool.fetchval("SELECT SUM(1) FROM visits WHERE bytes = ANY($1::bigint[])", [116, 419]), 2)
            sql = "SELECT COUNT(*) FROM visits WHERE __time < $1::timestamptz + $2::interval"
            self.assertEqual(await pool.fetchval(sql, EXPECTED[0][0], datetime.timedelta(seconds=1)), 1)

    async def test_cursors_and_copy(self):
        connection = await asyncpg.connect(PG)
        async with connection.transaction(readonly=True):
            self.assertEqual([tuple(row) async for row in connection.cursor(ALL, prefetch=7)], EXPECTED)
            cursor = await connection.cursor(ALL)
            self.assertEqual(await cursor.forward(38), 38)
            self.assertEqual([tuple(row) for row in await cursor.fetch(5)], EXPECTED[38:])
        output = io.BytesIO()
        status = await connection.copy_from_table("visits", columns=["site"], output=output, format="csv", header=True)
        self.assertEqual((status, len(output.getvalue().splitlines())), ("COPY 40", 41))
        await connection.close()


class Psycopg(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect(PG))

    def test_a_pool(self):
        with psycopg_pool.ConnectionPool(PG, min_size=1, check=psycopg_pool.ConnectionPool.check_connection) as pool:
            for _ in range(3):
                with pool.connection() as connection, connection.transaction(), connection.transaction():
                    self.assertEqual(connection.execute("SELECT COUNT(*) FROM visits").fetchone(), (len(ROWS),))

    def test_arrays_as_parameters(self):
        odd = ['"{,}"', "NULL", "", *(row["site"] for row in ROWS if "\\" in row["site"])]
        other = psycopg2.connect(PG)
        self.addCleanup(other.close)
        for cursor, mark in ((self.connection.cursor(), "%t"), (self.connection.cursor(), "%b"), (other.cursor(), "%s")):

            def count(condition, *values):
                cursor.execute(f"SELECT COUNT(*) FROM visits WHERE {condition.replace('?', mark)}", values)
                return cursor.fetchone()[0]

            for sites in (["a.com", "b.org"], ["a.com"], [], odd):
                self.assertEqual(count("site = ANY(?) AND 1 = ?", sites, 1), visits(*sites))
                self.assertEqual(count("site <> ALL(?)", sites), len(ROWS) - visits(*sites))
            self.assertEqual(count("site = ANY(?)", ["a.com", None]), visits("a.com"))
            self.assertEqual(count("site <> ALL(?)", ["a.com", None]), 0)
            self.assertEqual(count("NOT site = ANY(?)", None), 0)
            self.assertEqual(count("bytes = ANY(?)", [116, 419, 2**40]), 2)
            self.assertEqual(count("__time = ANY(?)", [row[0] for row in EXPECTED[:3]]), 3)

    def test_intervals_as_parameters(self):
        for mark in ("%t", "%b"):
            sql = f"SELECT MIN(__time) + {mark} FROM visits WHERE site <> %s"
            span = datetime.timedelta(days=-2, seconds=5, milliseconds=7)
            self.assertEqual(self.connection.execute(sql, (span, "nowhere")).fetchone(), (EXPECTED[0][0] + span,))

    def test_named_cursors(self):
        for binary in (False, True):
            with self.connection.cursor("visits", binary=binary) as cursor:
                cursor.execute("SELECT * FROM visits WHERE site <> %s ORDER BY __time", ("nowhere",))
                self.assertEqual([column.name for column in cursor.description], COLUMNS)
                self.assertEqual(cursor.fetchmany(3), EXPECTED[:3])
                cursor.scroll(2)
                self.assertEqual(cursor.fetchone(), EXPECTED[5])
                self.assertEqual(cursor.fetchall(), EXPECTED[6:])
                self.assertEqual(cursor.fetchall(), [])
        with self.connection.cursor("held", withhold=True) as held:
            held.execute(ALL)
            self.connection.execute("DECLARE brief CURSOR FOR SELECT 1")
            self.connection.commit()
            self.assertEqual(list(held), EXPECTED)
        with self.assertRaises(psycopg.errors.InvalidCursorName):
            self.connection.execute("FETCH brief")

    def copied(self, statement):
        with self.connection.cursor().copy(statement) as copy:
            return b"".join(copy)

    def test_copy(self):
        for options in ("", "(FORMAT binary)"):
            with self.connection.cursor().copy(f"COPY ({ALL}) TO STDOUT {options}") as copy:
                copy.set_types(["timestamptz", "text", "text", "int8", "float8"])
                self.assertEqual(list(copy.rows()), EXPECTED)
        awkward = "COPY (SELECT E'a\\tb\\n\\\\' AS a, '' AS \"b,\", NULL AS c, 'x,\"y\"' AS d) TO STDOUT"
        self.assertEqual(self.copied(awkward), b'a\\tb\\n\\\\\t\t\\N\tx,"y"\n')
        self.assertEqual(self.copied(awkward + " WITH CSV HEADER"), b'a,"b,",c,d\n"a\tb\n\\","",,"x,""y"""\n')
        self.assertEqual(self.copied(awkward + " (DELIMITER ',', NULL 'none')"), b'a\\tb\\n\\\\,,none,x\\,"y"\n')
        self.assertEqual(self.copied("COPY (SELECT site FROM visits WHERE bytes = -99999) TO STDOUT"), b"")

    def test_settings(self):
        self.connection.execute("SELECT set_config('TimeZone', 'Asia/Kolkata', false)")
        self.assertEqual(self.connection.execute("SHOW TimeZone").fetchone(), ("Asia/Kolkata",))
        self.connection.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'; COMMIT")
        self.assertEqual(self.connection.execute("SHOW TimeZone").fetchone(), ("Asia/Kolkata",))
        self.connection.execute("RESET ALL; SET application_name = 'a tool'")
        sql = "SELECT current_setting('TimeZone'), current_setting('application_name'), current_user, pg_backend_pid()"
        self.assertEqual(self.connection.execute(sql).fetchone(), ("UTC", "a tool", "anyone", self.connection.info.backend_pid))


class Grafana(unittest.TestCase):
    """Grafana itself is not run. These queries have the forms that its PostgreSQL source sends."""

    def rows(self, sql):
        with psycopg.connect(PG) as connection:
            return connection.execute(sql).fetchall()

    def test_probes(self):
        self.assertGreaterEqual(self.rows("SELECT current_setting('server_version_num')::int/100 as version"), [(1400,)])
        self.assertEqual(self.rows("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"), [])

    def test_pickers(self):
        path = "string_to_array(current_setting('search_path'), ',')"
        on_path = f"""quote_ident(table_schema) IN (SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
                      FROM generate_series(array_lower({path}, 1), array_upper({path}, 1)) AS i, {path} s)"""
        tables = f"""SELECT CASE WHEN {on_path} THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || table_name END
                     AS "table" FROM information_schema.tables WHERE table_schema NOT IN ('information_schema', 'pg_catalog')
                     ORDER BY CASE WHEN {on_path} THEN 0 ELSE 1 END, 1"""
        self.assertEqual(self.rows(tables)[0], ("visits",))
        for name in ("'visits'", "'druid.visits'"):
            columns = f"""SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
                          WHERE CASE WHEN array_length(parse_ident({name}), 1) = 2
                          THEN quote_ident(table_schema) = (parse_ident({name}))[1] AND table_name = (parse_ident({name}))[2]
                          ELSE quote_ident(table_name) = {name} AND {on_path} END;"""
            self.assertEqual(sorted(self.rows(columns)), sorted(zip(COLUMNS, TYPES)))

    def test_a_panel(self):
        panel = """SELECT floor(extract(epoch from __time)/86400)*86400 AS "time", count(*) FROM visits
                   WHERE __time BETWEEN '2024-03-01T00:00:00Z' AND '2025-01-01T00:00:00.5Z' GROUP BY 1 ORDER BY 1"""
        days = collections.Counter(row[0].timestamp() // 86400 * 86400 for row in EXPECTED)
        self.assertEqual(self.rows(panel), sorted(days.items()))


class NamedCursor(unittest.TestCase):
    def test_the_error_of_its_query_is_raised(self):
        with psycopg.connect(PG) as connection, self.assertRaisesRegex(psycopg.Error, "nope"):
            with connection.cursor(name="x") as cursor:
                cursor.execute("SELECT nope FROM visits")


class Psql(unittest.TestCase):
    def test_describing(self):
        for command in ("\\d visits", "\\d+ druid.vis*"):
            described = [line.split("|")[:4] for line in psql(command)]
            self.assertEqual(described, [[name, kind, "", "not null" * (name == "__time")] for name, kind in zip(COLUMNS, TYPES)])
        for command in ("\\d", "\\dt", "\\d+", "\\dt+", "\\dp"):
            self.assertEqual([line.split("|")[:3] for line in psql(command)], [["druid", "visits", "table"]])
        for command, name in (("\\dn", "druid"), ("\\dn+", "druid"), ("\\l", "druid"), ("\\du", "anyone")):
            self.assertIn(name, [line.split("|")[0] for line in psql(command)])
        for command in ("\\dv", "\\di", "\\ds", "\\dm", "\\df", "\\dT", "\\dD"):
            self.assertEqual(psql(command), [])

    def test_copy(self):
        self.assertEqual(psql("\\copy (SELECT bytes FROM visits ORDER BY __time LIMIT 2) to stdout csv header"), ["bytes", "116", "419"])
        self.assertEqual(len(psql("\\copy visits to stdout")), len(ROWS))

    def test_fetch_count(self):
        command = ["psql", PG, "-XAt", "-v", "FETCH_COUNT=7"]
        self.assertEqual(len(subprocess.check_output(command, input=ALL + ";", text=True).splitlines()), len(ROWS))


unittest.main()
