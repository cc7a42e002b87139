"""Arrays, JSON and dates reach each driver as its own lists, objects and dates, and can be sent as parameters.

`PG` is the address of an empty cluster, and `BATON` is the program that loads it.
"""

import asyncio
import json
import os
import pathlib
import subprocess
import tempfile
import unittest
from datetime import date, datetime, timezone

import asyncpg
import polars
import psycopg
import psycopg2
import sqlalchemy

PG = os.environ["PG"]
# Each column's name, its type here, and its type as SQLAlchemy writes it.
COLUMNS = [
    ("id", "long", "BIGINT"),
    ("tags", "string[]", "TEXT[]"),
    ("sizes", "long[]", "BIGINT[]"),
    ("prices", "double[]", "DOUBLE PRECISION[]"),
    ("flags", "boolean[]", "BOOLEAN[]"),
    ("due", "date", "DATE"),
    ("paid", "timestamp", "TIMESTAMP WITH TIME ZONE"),
    ("extra", "json", "JSON"),
]
NAMES = [name for name, _, _ in COLUMNS]
PAID = datetime(2024, 3, 1, 12, 30, tzinfo=timezone.utc)
ROWS = [
    (1, ["a", 'b "c", {d}\\', "", "NULL", None], [1, None, -(2**63)], [0.5, 1e300], [True, False], date(2024, 2, 29), PAID, {"k": [1, "é"]}),
    (2, [], [], [], [], date(1969, 12, 31), PAID, ["x"]),
    (3, None, None, None, None, None, None, None),
]
ALL = f"SELECT {', '.join(NAMES)} FROM orders ORDER BY id"


def setUpModule():
    columns = [{"name": name, "type": kind} for name, kind, _ in [("__time", "timestamp", None), *COLUMNS]]
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "table.json").write_text(json.dumps({"name": "orders", "columns": columns}))
        events = (json.dumps({"__time": PAID, **dict(zip(NAMES, row))}, default=lambda it: it.isoformat()) for row in ROWS)
        pathlib.Path(folder, "orders.ndjson").write_text("\n".join(events))
        for command in ("table create table.json", "load orders orders.ndjson"):
            subprocess.run([os.environ["BATON"], *command.split()], cwd=folder, check=True)


# Conditions with one parameter, and the ids that they select.
CONDITIONS = [
    ("due = ?", date(2024, 2, 29), [1]),
    ("due < ?", date(2024, 2, 29), [2]),
    ("due = ANY(?)", [date(1969, 12, 31), date(2000, 1, 1)], [2]),
    ("? = ANY(tags)", "a", [1]),
    ("ARRAY_OVERLAP(tags, ?::text[])", ["z", "a"], [1]),
    ("tags && ?::text[]", ["z", "a"], [1]),
    ("sizes @> ?::bigint[]", [1], [1]),
    ("sizes = ?::bigint[]", [], [2]),
    ("prices = ?::float8[]", [0.5, 1e300], [1]),
    ("JSON_VALUE(extra, '$.k[1]') = ?", "é", [1]),
]
# psycopg sends these lists as strings without a type.
UNCAST_CONDITIONS = [("tags && ?", ["z", "a"], [1]), ("tags @> ?", ["a", ""], [1]), ("sizes <@ ?", [], [2])]


class ColumnTypes(unittest.TestCase):
    def test_psycopg(self):
        for zone in ("UTC", "America/Los_Angeles", "Asia/Tokyo"):
            options = f"-c TimeZone={zone}"
            with psycopg.connect(PG, options=options) as new, psycopg2.connect(PG, options=options) as old:
                for cursor, mark in ((new.cursor(), "%t"), (new.cursor(binary=True), "%b"), (old.cursor(), "%s")):
                    cursor.execute(ALL)
                    self.assertEqual(cursor.fetchall(), ROWS)
                    for condition, value, ids in CONDITIONS + UNCAST_CONDITIONS:
                        with self.subTest(condition, zone=zone, mark=mark):
                            new.rollback()
                            cursor.execute(f"SELECT id FROM orders WHERE {condition.replace('?', mark)}", (value,))
                            self.assertEqual(cursor.fetchall(), [(it,) for it in ids])

    def test_asyncpg(self):
        async def ask():
            connection = await asyncpg.connect(PG)
            await connection.set_type_codec("json", schema="pg_catalog", encoder=json.dumps, decoder=json.loads)
            self.assertEqual([tuple(row) for row in await connection.fetch(ALL)], ROWS)
            for condition, value, ids in CONDITIONS:
                with self.subTest(condition):
                    rows = await connection.fetch(f"SELECT id FROM orders WHERE {condition.replace('?', '$1')}", value)
                    self.assertEqual([row["id"] for row in rows], ids)
            await connection.close()

        asyncio.run(ask())

    def test_computed_values(self):
        sql = "SELECT ARRAY_AGG(id ORDER BY id), MAX(due), ARRAY['NaN'::float8 + MIN(id)], JSON_OBJECT(KEY 'n' VALUE COUNT(*)) FROM orders"
        with psycopg.connect(PG) as connection:
            self.assertEqual(repr(connection.execute(sql).fetchone()), repr(([1, 2, 3], date(2024, 2, 29), [float("nan")], {"n": 3})))

    def test_reflection(self):
        engine = sqlalchemy.create_engine(PG.replace("://", "+psycopg://"))
        self.addCleanup(engine.dispose)
        _, *columns = sqlalchemy.inspect(engine).get_columns("orders")
        found = [(column["name"], column["type"].compile(engine.dialect)) for column in columns]
        self.assertEqual(found, [(name, kind) for name, _, kind in COLUMNS])

    def test_polars(self):
        for engine in ("connectorx", "adbc"):
            frame = polars.read_database_uri(ALL, PG, engine=engine)
            self.assertEqual(frame.drop("extra").rows(), [row[:-1] for row in ROWS])
            self.assertEqual([text and json.loads(text) for text in frame["extra"]], [row[-1] for row in ROWS])


unittest.main()
