"""Nested records, the definitions that turn them into rows, and what a table of them must hold. Nothing here does I/O.

A client cannot know at which offset of a partition an update takes effect. So every definition writes its own number into the column
`made_by`, and `explain` checks that the rows which were read fit one sequence of definitions, which changes where the answers allow.
"""

import bisect
import collections
import dataclasses
import json
import operator
import re

import numpy as np

from .side_table import require

PARTITIONS = 3
ARRAYS, FIELDS = ["items", "extras"], ["price", "cost"]
# What questions group by, in SQL, and its value for a row of the model.
KEYS = {**{name: operator.itemgetter(name) for name in ("part", "made_by", "n", "site")},
        "JSON_VALUE(ext, '$.k' RETURNING BIGINT)": lambda row: row["ext"] and row["ext"]["k"], "ARRAY_LENGTH(tags)": lambda row: len(row["tags"])}
# Few names, so that a dropped or renamed column's name is soon given to another.
EXTRA_NAMES, EXTRA_FIELDS = ["a", "b", "c"], ["q0", "q1", "q2"]
WIDER_TYPES = dict(long=["double", "double", "string"], double=["string"], string=["string"])
REJECTED = None
NEVER = 2**62  # As a version.

# The rows of the records from `first` to `offsets[partition]`, as a query for all columns gave them.
Reading = collections.namedtuple("Reading", "version offsets partition first rows")
# For each value of `key`: COUNT(*), SUM(seq), and the SUM and COUNT of `column`, from the time `since` on.
Answer = collections.namedtuple("Answer", "version offsets key column since rows request")
# Removes one element's row from each of a range of records.
Deletion = collections.namedtuple("Deletion", "version partition first end n")
# A column that updates add, rename, widen and drop. Whatever its name, `added_by` identifies it: that is a definition's number.
Extra = collections.namedtuple("Extra", "added_by name type field")


def new_record(rng, time, partition, offset):
    """Each array is often empty or absent, and rarely long. One record in a hundred is not valid JSON, and stays a string."""
    def number():
        value = rng.randrange(-1000, 1000)
        return rng.choices([value, str(value), float(value), None, value + .5, "seven"], [85, 4, 4, 6, .7, .3])[0]

    def elements():
        length = rng.choices([0, 1, 2, 5, 60], [20, 30, 30, 19.5, .5])[0]
        return [dict(n=n, price=number(), cost=number(), ext=dict(k=rng.randrange(5)),
                     **{field: rng.randrange(100) + .5 * (rng.random() < .005) for field in EXTRA_FIELDS}) for n in range(length)]

    if rng.random() < .01:
        return '{"items": [{"n": 0, "price": 1}, '
    site = dict(name=f"Site{rng.randrange(30)}", tags=rng.sample("abcde", rng.randrange(4)))
    record = dict(ts=time, id=dict(part=partition, seq=offset), site=site)
    return record | {array: elements() for array in ARRAYS if rng.random() < .95}


def line(record):
    return (record if isinstance(record, str) else json.dumps(record)).encode()


def to_long(value):
    """Raises a ValueError if the conversion would lose anything."""
    if value is not None and float(value) != int(float(value)):
        raise ValueError(value)
    return None if value is None else int(float(value))


@dataclasses.dataclass(frozen=True)
class Definition:
    number: int = 0
    array: str = ARRAYS[0]
    is_exploded: bool = True  # If not, a record gives one row, from the array's first element.
    field: str = FIELDS[0]
    least: int | None = None  # Rows with a lower `v`, or none, are left out.
    extras: tuple = (Extra(0, EXTRA_NAMES[0], "long", EXTRA_FIELDS[0]),)

    def next(self, **changes):
        return dataclasses.replace(self, number=self.number + 1, **changes)

    def random_next(self, rng):
        changes = rng.choice([dict(array=rng.choice(ARRAYS)), dict(is_exploded=rng.random() < .7), dict(field=rng.choice(FIELDS)),
                              dict(least=rng.choice([None, -500, 0, 900]))])
        return self.next(extras=self.random_extras(rng), **changes)

    def random_extras(self, rng):
        """Adds, renames, widens or drops one."""
        free_names = [name for name in EXTRA_NAMES if not self.extra(name)]
        choices = [(*self.extras, Extra(self.number + 1, name, "long", rng.choice(EXTRA_FIELDS))) for name in free_names * 2]
        for extra in self.extras:
            others = tuple(other for other in self.extras if other != extra)
            choices += [others, (*others, extra._replace(type=rng.choice(WIDER_TYPES[extra.type])))]
            choices += [(*others, extra._replace(name=name)) for name in free_names[:1]]
        return rng.choice(choices)

    def other_field(self):
        return next(field for field in FIELDS if field != self.field)

    def extra(self, name):
        return next((extra for extra in self.extras if extra.name == name), None)

    def table_file(self, previous=None):
        def column(name, kind, path=None, sql=None):
            return dict(name=name, type=kind) | {option: text for option, text in [("from", path), ("as", sql)] if text}

        element = self.array if self.is_exploded else f"{self.array}[0]"
        columns = [column("__time", "timestamp", "ts"), column("part", "long", "id.part"), column("seq", "long", "id.seq"),
                   column("site", "string", "site.name", "LOWER(site)"), column("tags", "string[]", "site.tags"),
                   column("n", "long", f"{element}.n"), column("v", "long", f"{element}.{self.field}"), column("ext", "json", f"{element}.ext"),
                   column("total", "long", sql=f"v * {self.number + 2} + n"), column("made_by", "long", sql=str(self.number))]
        former_names = {extra.added_by: extra.name for extra in (previous.extras if previous else ())}
        for extra in self.extras:
            was = former_names.get(extra.added_by, extra.name)
            columns.append(column(extra.name, extra.type, f"{element}.{extra.field}") | ({} if was == extra.name else dict(was=was)))
        numeric = [extra.name for extra in self.extras if extra.type != "string"]
        sums = ["SUM(seq)", *(f"{function}({name})" for name in ["total", *numeric] for function in ("SUM", "COUNT"))]
        source = dict(partitions=PARTITIONS) | (dict(explode=self.array) if self.is_exploded else {})
        source |= {} if self.least is None else dict(where=f"v >= {self.least}")
        return dict(columns=columns, source=source, summaries=[dict(by=["made_by"], aggregates=["COUNT(*)", *sums])])

    def rows(self, record):
        """The record's rows, or REJECTED."""
        if isinstance(record, str):
            return REJECTED
        elements = record.get(self.array, [])
        try:
            rows = [self.row(record, element) for element in (elements if self.is_exploded else elements[:1] or [{}])]
        except ValueError:
            return REJECTED
        return [row for row in rows if row]

    def row(self, record, element):
        """None if the condition leaves it out. Each extra column's value is under its `added_by`."""
        n, v = element.get("n"), to_long(element.get(self.field))
        if self.least is not None and (v is None or v < self.least):
            return None
        extras = {extra.added_by: to_long(element.get(extra.field)) if extra.type == "long" else element.get(extra.field) for extra in self.extras}
        return extras | {"__time": record["ts"], **record["id"], "site": record["site"]["name"].lower(), "tags": record["site"]["tags"],
                         "n": n, "v": v, "ext": element.get("ext"), "total": None if v is None else v * (self.number + 2) + n, "made_by": self.number}

    def shown(self, rows):
        """Rows that this or an earlier definition made, as `SELECT *` gives them while this one is in force."""
        return [{name: value for name, value in row.items() if isinstance(name, str)} | {extra.name: row.get(extra.added_by) for extra in self.extras}
                for row in rows or []]


class History:
    """What was sent to one table, and what came back."""

    def __init__(self):
        self.records = [[] for _ in range(PARTITIONS)]
        self.definitions, self.versions = [Definition()], [0]  # The version at which each definition was committed.
        self.readings, self.answers, self.deletions = [], [], []

    def in_force(self, version):
        return bisect.bisect_right(self.versions, version) - 1

    def definition_at(self, version):
        return self.definitions[self.in_force(version)]

    def allowed_definitions(self, partition):
        """For each offset, the numbers of the first and the last definition that may have read it. A record that was saved at some
        version was read by no later definition, and one that was not yet saved is read by no earlier one."""
        size = len(self.records[partition])
        first, last = np.zeros(size + 1, int), np.full(size + 1, len(self.definitions) - 1)
        for seen in self.readings + self.answers:
            saved, number = seen.offsets[partition], self.in_force(seen.version)
            require(saved <= size, "append-once", f"partition {partition} was sent {size} records, and has saved {saved}")
            first[saved:], last[:saved] = np.maximum(first[saved:], number), np.minimum(last[:saved], number)
        return first.tolist(), last.tolist()

    def by_record(self, reading):
        """For each record that a reading covers, its rows in the order of their elements, and the definition that was in force."""
        offsets = range(reading.first, reading.offsets[reading.partition])
        found = {offset: [] for offset in offsets}
        for row in sorted(reading.rows, key=lambda row: row["n"] or 0):
            require(row["seq"] in offsets, "no-duplicate", f"{row} is beyond the offsets {reading.offsets}")
            found[row["seq"]].append(row)
        return [(rows, self.definition_at(reading.version)) for rows in found.values()]

    def explain(self, partition):
        """For each record, all definitions that fit its rows and its neighbours'. A record that has rows fits only one."""
        first, last = self.allowed_definitions(partition)
        stored = [found for reading in self.readings if reading.partition == partition for found in self.by_record(reading)]
        fitting, earliest = [], 0
        for offset, (record, (rows, reader)) in enumerate(zip(self.records[partition], stored, strict=True)):
            allowed = range(max(earliest, first[offset]), last[offset] + 1)
            fitting.append([number for number in allowed if reader.shown(self.definitions[number].rows(record)) == rows])
            require(fitting[-1], "shaped", f"{record} gave {rows}, which none of {[self.definitions[number] for number in allowed]} gives")
            earliest = fitting[-1][0]
        latest = len(self.definitions)
        for numbers in reversed(fitting):
            numbers[:] = [number for number in numbers if number <= latest]
            latest = numbers[-1]
        return [[self.definitions[number] for number in numbers] for numbers in fitting]


class Contents:
    """Every row that the table has had, and what became of the records that gave none. All records must have been read."""

    def __init__(self, history):
        self.history = history
        # By partition and offset, the outcomes that fit what was seen. Beside an update, a record without rows may have been
        # rejected by one definition or filtered by the other. Every other record has one outcome.
        self.readers = [history.explain(partition) for partition in range(PARTITIONS)]  # The definition of each outcome.
        self.outcomes = [[[definition.rows(record) for definition in definitions] for record, definitions in zip(records, readers)]
                         for records, readers in zip(history.records, self.readers)]
        self.rows = [row for records in self.outcomes for outcomes in records for row in outcomes[0] or []]
        names = {"__time", "seq", "v", "total", *(extra.added_by for definition in history.definitions for extra in definition.extras)}
        self.columns = {name: np.array([as_number(row.get(name)) for row in self.rows]) for name in names}
        self.columns |= {key: np.array([as_number(value_of(row)) for row in self.rows]) for key, value_of in KEYS.items()}
        self.deleted_at = np.full(len(self.rows), NEVER)
        part, seq, n = (self.columns[name] for name in ("part", "seq", "n"))
        for deletion in reversed(history.deletions):
            self.deleted_at[(part == deletion.partition) & (seq >= deletion.first) & (seq < deletion.end) & (n == deletion.n)] = deletion.version
        # A deletion also covers the rows that a replay makes later, since it names only records that had been read.
        self.deleted = {(deletion.partition, seq, deletion.n) for deletion in history.deletions for seq in range(deletion.first, deletion.end)}

    def check_answer(self, answer):
        """For an answer from before the replay."""
        columns, name = self.columns, answer.column
        if name in EXTRA_NAMES:
            extra = self.history.definition_at(answer.version).extra(name)
            require(extra, "shaped", f"{answer.request} was answered at version {answer.version}, which has no such column")
            name = extra.added_by
        is_saved = columns["seq"] < np.array(answer.offsets)[columns["part"].astype(int)]
        counted = is_saved & (self.deleted_at > answer.version) & (columns["__time"] >= answer.since)
        keys, groups = np.unique(np.nan_to_num(columns[answer.key][counted], nan=-1), return_inverse=True)
        values = columns[name][counted]
        figures = [np.bincount(groups, weights) for weights in (None, columns["seq"][counted], np.nan_to_num(values), ~np.isnan(values))]
        right = [[key, rows, offsets, total if present else None, present] for key, rows, offsets, total, present in np.array([keys, *figures]).T.tolist()]
        got = sorted([-1 if key is None else as_number(key), *rest] for key, *rest in answer.rows)
        require(got == right, "exact", f"{answer.request} at version {answer.version} got {[row for row in got if row not in right][:3]}, "
                                       f"not {[row for row in right if row not in got][:3]}")

    def replay(self, definition):
        """A record is held back if it is now read from other elements, and a deletion's verdict on one of its rows is not that on
        each of the rows that it would have had. Those are by the first definition since its rejection that finds an element. A row
        that the deletion spares must also have been spared by each later definition up to the deletion."""
        def elements(definition):
            return definition.array, definition.is_exploded

        def disputes(record, number, n, is_covered):
            former = next(it for it in self.history.definitions[number:] if record.get(it.array) or not it.is_exploded)
            former_ns = [element["n"] for element in record.get(former.array, [])[:None if former.is_exploded else 1]] or [None]
            return elements(former) != elements(definition) and any(is_covered != (former_n == n) for former_n in former_ns)

        def replayed(record, rejecter):
            if not (rows := definition.rows(record)):
                return rows
            for deletion in self.history.deletions:
                if deletion.partition == rows[0]["part"] and deletion.first <= rows[0]["seq"] < deletion.end:
                    later = range(rejecter.number + 1, self.history.in_force(deletion.version) + 1)
                    for is_covered in {row["n"] == deletion.n for row in rows}:
                        if any(disputes(record, number, deletion.n, is_covered) for number in [rejecter.number, *([] if is_covered else later)]):
                            return REJECTED
            return rows

        for of_partition in zip(self.history.records, self.outcomes, self.readers):
            for record, outcomes, readers in zip(*of_partition):
                if REJECTED in outcomes:
                    outcomes[:] = [replayed(record, reader) if rows is REJECTED else rows for rows, reader in zip(outcomes, readers, strict=True)]

    def check_reading(self, reading, promise):
        """For a reading of a whole partition, after the last deletion. It rules out the outcomes that do not fit it."""
        def not_deleted(rows):
            return [row for row in rows or [] if (row["part"], row["seq"], row["n"]) not in self.deleted]

        for outcomes, (got, reader) in zip(self.outcomes[reading.partition], self.history.by_record(reading), strict=True):
            fitting = [rows for rows in outcomes if reader.shown(not_deleted(rows)) == got]
            require(fitting, promise, f"a record has the rows {got}, not {reader.shown(not_deleted(outcomes[0]))}")
            outcomes[:] = fitting

    def check_counts(self, status):
        def bounds(is_counted):
            return [sum(which(map(is_counted, outcomes)) for records in self.outcomes for outcomes in records) for which in (all, any)]

        without_rows, (least, most) = bounds(lambda rows: not rows), bounds(lambda rows: rows is REJECTED)
        rejected, filtered, replayable = status["rejected"], status["filtered"], status["replayable"]
        require(without_rows[0] <= rejected + filtered <= without_rows[1] and least <= rejected <= most and replayable == rejected, "stored-or-counted",
                f"{without_rows[0]} to {without_rows[1]} records gave no row, of which {least} to {most} are invalid, but the status counts "
                f"{filtered} as filtered, {rejected} as rejected and {replayable} as replayable")


def as_number(value):
    """Null is NaN, and a site is its number."""
    return np.nan if value is None else float(re.sub("^site", "", value) if isinstance(value, str) else value)
