"""Drivers keep prepared statements while a table's columns are reordered, widened, dropped and added, and nodes fail.

A driver asks once what a statement's columns are, and reads every later result by that, in binary. So each result must have the
right values under those names and types, unless it is refused, which makes the driver prepare the statement again.
"""

import collections
import json
import random
import struct
import time

from .. import postgres
from ..table import now_ms
from .side_table import SideTable, in_a_storm, require

EVIDENCE = ["right results of prepared statements", "prepared statements that were run after their columns changed"]
STORM_SECONDS, DRIVERS, ROWS = 10, 3, 100
FIRST_COLUMNS = [f"c{number}" for number in range(8)]
INT8, FLOAT8 = 20, 701
READERS = {INT8: lambda raw: struct.unpack("!q", raw)[0], FLOAT8: lambda raw: struct.unpack("!d", raw)[0]}
STALE = "pg_0A000"  # PostgreSQL's "cached plan must not change result type".


def value(column, n):
    """No two columns share a value. A column that was added later is null."""
    return n if column == "n" else 1000 * (FIRST_COLUMNS.index(column) + 1) + n if column in FIRST_COLUMNS else None


class Driver:
    """One connection. asyncpg has the statement described, and JDBC its first portal."""

    def __init__(self, table, describes_portal, counts):
        self.table, self.describes_portal, self.counts = table, describes_portal, counts
        self.session, self.described = None, {}

    def run(self, sql, types, parameters):
        """The rows, by the columns' names, or None if the statement was refused as stale."""
        if sql not in self.described:
            self.described[sql] = self.session.prepare(sql, types, parameters if self.describes_portal else None), self.table.file
        statement, file = self.described[sql]
        self.counts["prepared statements that were run after their columns changed"] += file is not self.table.file
        try:
            rows = self.session.execute(statement, parameters)
        except postgres.Refused as refusal:
            if refusal.code != STALE:
                raise
            del self.described[sql]
            return None
        require(all(len(row) == len(statement.columns) for row in rows), "prepared", f"{sql} was described as {statement.columns}, and gave {rows[:1]}")
        return [{name: raw and READERS[kind](raw) for (name, kind), raw in zip(statement.columns, row) if name != "__time"} for row in rows]

    def check(self, sql, types, parameters, right):
        if (rows := self.run(sql, types, parameters)) is not None:
            require(rows == right(rows), "prepared", f"{sql} with {parameters} gave {rows[:2]}, not {right(rows)[:2]}")
            self.counts["right results of prepared statements"] += 1

    def step(self, rng):
        name, first, addend = self.table.name, rng.randrange(ROWS), rng.choice([None, .5])
        try:
            if not self.session:
                self.session, self.described = postgres.Session(rng.choice(self.table.cluster.brokers)), {}
            self.check(f"SELECT * FROM {name} WHERE n >= $1 ORDER BY n", [INT8], [struct.pack("!q", first)],
                       lambda rows: [{column: value(column, n) for column in (rows or ["n"])[0]} for n in range(first, ROWS)])
            self.check(f"SELECT SUM(c0) AS total FROM {name}", [], [], lambda _: [dict(total=sum(value("c0", n) for n in range(ROWS)))])
            self.check(f"SELECT SUM(n) + $1 AS total FROM {name}", [FLOAT8], [addend and struct.pack("!d", addend)],
                       lambda _: [dict(total=addend and sum(range(ROWS)) + addend)])
        except postgres.Refused as refusal:
            require(refusal.code.startswith(postgres.FAULTS), "honest-errors", f"a prepared statement got {refusal}")
        except OSError:
            self.close()

    def close(self):
        if self.session:
            self.session.close()
        self.session = None


def reorder(rng, columns):
    return columns[:2] + rng.sample(columns[2:], len(columns) - 2)


def widen(rng, columns):
    first = min((column["name"] for column in columns[2:] if column["type"] == "long"), default=None)
    return [column | dict(type="double") if column["name"] == first else column for column in columns]


def exchange(rng, columns):
    """The number and the types of the columns stay as they were."""
    gone = rng.choice([column for column in columns[2:] if column["name"] != "c0"])
    return [column | dict(name=f"new{rng.getrandbits(32)}") if column is gone else column for column in columns]


def prepared(nemesis):
    rng, counts, names = random.Random(nemesis.rng.random()), collections.Counter(), ["n", *FIRST_COLUMNS]
    with SideTable(nemesis, "prepared", columns=[dict(name="__time", type="timestamp"), *(dict(name=name, type="long") for name in names)]) as table:
        def redefine(change):
            file = table.file | dict(columns=change(rng, table.file["columns"]))
            table.change("?confirm=true", file, "PUT")
            table.file = file

        table.create()
        table.append(0, [json.dumps({"__time": now_ms(), **{name: value(name, n) for name in names}}).encode() for n in range(ROWS)])
        drivers = [Driver(table, number % 2 == 1, counts) for number in range(DRIVERS)]
        for change in reorder, widen, exchange, None:  # First each change alone, so that every driver meets it.
            for driver in drivers:
                driver.step(rng)
            if change:
                redefine(change)
        with in_a_storm(table, STORM_SECONDS, [(driver.step,) for driver in drivers]) as storm:
            while storm.is_alive():
                time.sleep(rng.uniform(0, 2))
                redefine(rng.choice([reorder, widen, exchange]))
        for driver in drivers:
            driver.close()
        nemesis.record.add("count", counts=counts)
    nemesis.recover()


KINDS = [(prepared,)]
