"""Dates, times, intervals, zones and JSON together, around changes of the clocks.

Each table's rows and each query's literals lie near one change, or whole days or months away from it. DuckDB gets the times
in UTC, and macros that spell out docs/reference/sql.md by its own calendar and its own copy of the zones' rules.
"""

import datetime
import random
import re
from collections.abc import Iterator
from typing import Any

from .dates_grammar import GRAMMAR, MACROS, SUMMARIES
from .harness import Checker, Query, Table, expand

SETTINGS = "--threads 1 --summary-rows 300 --backfill-cpu-percent 100"
COLUMNS = {"id": "long", "twin": "long", "n": "long", "t": "timestamp", "d": "date", "e": "date"}
COLUMNS |= {"s": "string", "z": "string", "j": "json"}
# A zone, and about what its clocks showed when they were changed.
CHANGES = [
    ("America/New_York", "2024-03-10 02:00"),
    ("America/New_York", "2024-11-03 02:00"),
    ("America/New_York", "1969-10-26 02:00"),
    ("Europe/Berlin", "2024-03-31 02:00"),
    ("Europe/London", "2021-10-31 02:00"),
    ("Europe/Berlin", "2101-03-27 02:00"),
    # At midnight: it is skipped, the hour before it comes twice, or it comes twice itself.
    ("America/Sao_Paulo", "2018-11-04 00:00"),
    ("America/Sao_Paulo", "2018-02-18 00:00"),
    ("America/Asuncion", "2023-10-01 00:00"),
    ("America/Havana", "2020-11-01 01:00"),
    ("Atlantic/Azores", "2024-10-27 01:00"),
    # By half an hour, and by two hours.
    ("Australia/Lord_Howe", "2024-04-07 02:00"),
    ("Australia/Lord_Howe", "2024-10-06 02:00"),
    ("Antarctica/Troll", "2024-10-27 03:00"),
    # By rules that are newer than 2025b, some of which drop the change.
    ("America/Vancouver", "2026-11-01 02:00"),
    ("America/Edmonton", "2027-03-14 02:00"),
    ("Africa/Casablanca", "2026-09-20 02:00"),
    ("Europe/Chisinau", "2024-03-31 03:00"),
    # No change.
    ("Asia/Kathmandu", "2024-02-29 00:00"),
    ("Pacific/Kiritimati", "2025-01-01 00:00"),
    ("UTC", "1970-01-01 00:00"),
]
# Baton gets each row so many times that summaries and the columns of JSON paths pay. DuckDB gets it once, and multiplies.
ROWS, TWINS = 40, 30
# Of those rows, so many are streamed, and stay in the tail.
STREAMED_ROWS = 4
MOST_QUERIES_OF_A_TABLE, LEAST_QUERIES_OF_A_TABLE = 2_500, 500
# A literal that may be sent as a parameter.
PARAMETER = re.compile("«(.*?)»")


class Scene:
    """Draws rows and queries around one change of the clocks."""

    def __init__(self, draw: random.Random, zone: str, change: str) -> None:
        self.draw, self.zone, self.change = draw, zone, datetime.datetime.fromisoformat(change)
        self.grammar = GRAMMAR | {"day text": self.day, "clock text": self.clock, "time text": self.text}

    def wall(self) -> datetime.datetime:
        choice = self.draw.choice
        days = choice([0, 0, 0, 0, -1, -1, 1, 1, -2, 2, -6, -7, 7, -28, -29, -30, -31, 30, 31, -365])
        minutes = choice([0, 0, -15, -30, 30, -60, 60, -90, -120, 120, self.draw.randrange(-720, 720)])
        wall = self.change + datetime.timedelta(days, minutes=minutes, milliseconds=choice([0, 0, 0, 0, -1, 1, 59_000]))
        return choice([wall] * 4 + [datetime.datetime.combine(wall, datetime.time())])

    def day(self) -> str:
        return str(self.wall().date())

    def clock(self) -> str:
        return self.wall().isoformat(self.draw.choice(" T"), "milliseconds").removesuffix(".000")

    def text(self) -> str:
        """A midnight gets no offset, since beside a date it would then be its day, and elsewhere an instant."""
        clock, offset = self.clock(), self.draw.choice(["Z", "+05:30", "-08:00"])
        return self.draw.choice([self.day(), clock, clock, clock if clock.endswith("00:00:00") else clock + offset])

    def events(self, checker: Checker) -> Iterator[dict[str, Any]]:
        def some(value: object) -> object:
            return None if self.draw.random() < 0.1 else value

        def instant() -> int:
            sql = "SELECT epoch_ms(timezone(?, ?::TIMESTAMP))"
            # That is the later of a repeated time.
            earlier = self.draw.choice([0, 0, 0, 1_800_000, 3_600_000])
            return checker.oracle.execute(sql, [self.zone, self.wall()]).fetchone()[0] - earlier

        for row in range(ROWS):
            count = self.draw.choice([-7, -1, 0, 1, 1, 2, 30])
            members = {"at": self.text(), "day": self.day(), "ms": instant(), "n": self.draw.choice([count, str(count)])}
            members |= {"x": self.draw.choice([1, 2.5, -0.25, "1.5"]), "days": [self.day(), self.day()]}
            values = {"n": self.draw.choice([-1, 0, 1, count]), "d": self.day(), "e": self.day()}
            values |= {"t": str(datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=instant()))}
            values |= {"s": self.text(), "j": {name: some(value) for name, value in members.items()}}
            always = {"__time": instant(), "id": row, "twin": 0, "z": self.draw.choice([self.zone, "Asia/Kolkata"])}
            yield always | {name: some(value) for name, value in values.items()}

    def table(self, checker: Checker) -> Table:
        summaries = [it | {"by": [key.replace("$HERE", f"'{self.zone}'") for key in it["by"]]} for it in SUMMARIES]
        table, events = checker.table(COLUMNS, summaries=summaries), list(self.events(checker))
        table.load(it | {"twin": twin} for it in events[STREAMED_ROWS:] for twin in range(TWINS))
        table.settle()
        table.stream(it | {"twin": twin} for it in events[:STREAMED_ROWS] for twin in range(TWINS))
        checker.oracle.execute(f"CREATE TABLE oracle AS FROM {table.name} WHERE twin = 0")
        return table

    def query(self, table: Table) -> Query:
        zone = self.draw.choice([self.zone] * 6 + ["UTC", "Asia/Kolkata"])
        parameters, share = [], self.draw.choice([0, 0, 0.5])

        def literal_or_parameter(match: re.Match[str]) -> str:
            if self.draw.random() >= share:
                return match[1]
            parameters.append(match[1].strip("'") if match[1].startswith("'") else int(match[1]))
            return "?"

        ours, theirs = (it.replace("$HERE", f"'{self.zone}'") for it in expand(self.grammar, self.draw, "query", 6))
        ours = PARAMETER.sub(literal_or_parameter, ours.replace("$TABLE", table.name))
        theirs = theirs.replace("$TABLE", "oracle").replace("$ZONE", f"'{zone}'").replace("$TWINS", str(TWINS))
        options = {"time_zone": zone, "parameters": parameters, "cache": self.draw.random() < 0.5}
        theirs = PARAMETER.sub(r"\1", theirs)
        return Query(ours, lambda reply: theirs.replace("$NOW", f"TIMESTAMP '{reply['as_of']['now']}'"), options)


def check(checker: Checker, draw: random.Random, count: int) -> None:
    each = min(MOST_QUERIES_OF_A_TABLE, max(LEAST_QUERIES_OF_A_TABLE, count // len(CHANGES)))
    changes = draw.sample(CHANGES, len(CHANGES))
    for number, first in enumerate(range(0, count, each)):
        checker.reset_oracle()
        checker.oracle.execute(MACROS)
        scene = Scene(draw, *changes[number % len(changes)])
        table = scene.table(checker)
        checker.compare(f"{scene.zone} at {scene.change}", (scene.query(table) for _ in range(min(each, count - first))))
        checker.cluster.run("table", "drop", table.name, "--yes")
