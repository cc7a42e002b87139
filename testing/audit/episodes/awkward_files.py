"""Files with awkward values, and files with a flaw, are loaded during a storm. Then the table's own exports are loaded back.

A load stores every row of its file with the values that were written, or nothing. A sound file must load in a healthy cluster.
"""

import collections
import csv
import functools
import gzip
import io
import itertools
import json
import random

import pyarrow
import pyarrow.parquet

from ..data import DAY
from ..model import millis
from ..questions import interval
from ..table import now_ms
from ..waiting import wait
from .side_table import SideTable, in_a_storm, require

EVIDENCE = ["awkward files that were loaded", "flawed files that were refused"]
STORM_SECONDS, ROWS = 8, 60
TYPES = {"__time": "timestamp", "batch": "long", "n": "long", "big": "long", "until": "timestamp", "attributes": "json", "note": "string"}
COMPUTED = dict(name="twice", type="long", **{"as": "n * 2"})  # A table that computes something converts files in another way.
NOTES = ["plain", "a, b; c|d", "tab\there", 'say "so"', '"quoted"', "two\nlines", "two\r\nlines", " padded ", "back\\slash", "ü€😀", "007", "1e5", None]
LONGS = [0, -1, 2**53 + 1, 2**63 - 1, -2**63, None]
TIMES = ["0001-01-01T00:00:00.000Z", "1582-10-20T00:00:00.000Z", "1969-12-31T23:59:59.999Z", "2300-01-01T12:00:00.001Z", "9999-12-31T00:00:00.000Z", None]


def as_text(row):
    return row | dict(attributes=json.dumps(row["attributes"]))


def separated(rows, delimiter=","):
    text = io.StringIO()
    writer = csv.DictWriter(text, TYPES, delimiter=delimiter)
    writer.writeheader()
    writer.writerows(map(as_text, rows))
    return text.getvalue().encode()


def json_lines(rows):
    return "".join(json.dumps(row, ensure_ascii=False) + "\n" for row in rows).encode()


def parquet(rows, **options):
    time = pyarrow.timestamp("ms")
    schema = pyarrow.schema([(name, dict(timestamp=time, long=pyarrow.int64()).get(kind, pyarrow.string())) for name, kind in TYPES.items()])
    file, rows = io.BytesIO(), [as_text(row) | dict(until=row["until"] and millis(row["until"])) for row in rows]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows, schema), file, row_group_size=25, **options)
    return file.getvalue()


def stray_quote(rows):
    """One note opens a quote, in a file whose writer knows nothing of quoting."""
    for row in rows:
        row["note"] = '"Weird Al' if row["n"] == 3 else "plain"
    return "".join("\t".join(map(str, cells)) + "\n" for cells in [["__time", "batch", "n", "note"]] + [
        [row["__time"], row["batch"], row["n"], row["note"]] for row in rows]).encode()


def cut_in_a_quote(rows):
    rows[-1]["note"] = "two\nlines"
    return separated(rows)[:-5]


# Each kind of file is the end of its name, and the function that writes it.
SOUND = [("csv", separated), ("tsv", lambda rows: separated(rows, "\t")), ("csv", lambda rows: b"\xef\xbb\xbf" + separated(rows).rstrip(b"\r\n")),
         ("csv.gz", lambda rows: gzip.compress(separated(rows)[:500]) + gzip.compress(separated(rows)[500:])),
         ("ndjson", lambda rows: json_lines(rows).replace(b"}\n", b"}\r\n\n")), ("json", lambda rows: json.dumps(rows, indent=2).encode()),
         ("parquet", parquet), ("parquet", lambda rows: parquet(rows, use_deprecated_int96_timestamps=True))]
FLAWED = [("tsv", stray_quote), ("csv", cut_in_a_quote), ("csv", lambda rows: separated(rows) + b"1,2\r\n"),
          ("csv", lambda rows: separated([*rows, rows[0] | dict(note="spoilt")]).replace(b"spoilt", b"\xff")),
          ("ndjson", lambda rows: json_lines(rows)[:-9]), ("ndjson", lambda rows: json_lines([*rows, rows[0] | dict(big=2**63)])),
          ("ndjson.gz", lambda rows: gzip.compress(json_lines(rows))[:-20]), ("json", lambda rows: json.dumps(rows).encode()[:-1]),
          ("parquet", lambda rows: parquet(rows)[:-3])]


class Loader:
    def __init__(self, table):
        self.table, self.numbers, self.counts = table, itertools.count(), collections.Counter()
        self.day = now_ms() // DAY * DAY - 2 * DAY

    def stored(self, where="TRUE"):
        return self.table.rows(f"SELECT batch, n, twice, big, until, JSON_VALUE(attributes, '$.os'), note FROM {self.table.name} WHERE {where} ORDER BY 1, 2")

    def load(self, rng, kind):
        """Whether the load succeeded."""
        (ending, write), batch = kind, next(self.numbers)
        rows = [{"__time": self.day + n, "batch": batch, "n": n, "big": rng.choice(LONGS), "until": rng.choice(TIMES),
                 "attributes": dict(os=rng.choice(["ios", 'a "b"'])), "note": rng.choice(NOTES)} for n in range(ROWS)]
        ran = self.table.load_file(ending, write(rows))
        right = [[batch, row["n"], 2 * row["n"], row["big"], row["until"], row["attributes"]["os"], row["note"]] for row in rows]
        if write is stray_quote:  # It may be refused, or be read as it was meant.
            right = [[*row[:3], None, None, None, row[-1]] for row in right]
        elif kind in FLAWED:
            right = None
        stored = self.stored(f"batch = {batch}")
        if stored not in {0: [right], 1: [[]]}.get(ran.returncode, [right, []]):
            wrong = next((pair for pair in zip(stored, right or []) if pair[0] != pair[1]), "")
            self.table.broken("whole-load", f"a load of {ending} by {write.__name__} ended with {ran.returncode}, and has {len(stored)} of {ROWS} rows {wrong}")
        self.counts["flawed files that were refused" if kind in FLAWED else "awkward files that were loaded"] += ran.returncode == (kind in FLAWED)
        return ran.returncode == 0

    def load_any(self, rng):
        self.load(rng, rng.choice(SOUND + FLAWED))

    def load_back(self, ending):
        """The load may be refused until it is told that the file holds rows. It must not change a row."""
        table, before = self.table, self.stored()
        file = table.cluster.dir / f"{table.name}-export.{ending}"
        wait("the table is exported", lambda: table.run("export", f"SELECT * FROM {table.name}", file).returncode == 0)
        replace = functools.partial(table.load_file, ending, file.read_bytes(), "--replace", interval([self.day, self.day + DAY]))
        if replace().returncode != 0:
            # An attempt whose outcome is unknown may have replaced the rows already.
            wait("an export is loaded back", lambda: replace("--holds", "rows", "--overwrite").returncode == 0)
        file.unlink()
        wrong = [pair for pair in itertools.zip_longest(self.stored(), before) if pair[0] != pair[1]]
        require(not wrong, "whole-load", f"its export as {ending} was loaded back, which changed {len(wrong)} rows: {wrong[:1]}")
        self.counts["exports that were loaded back"] += 1


def awkward_files(nemesis):
    rng = random.Random(nemesis.rng.random())
    with SideTable(nemesis, "files", columns=[*(dict(name=name, type=kind) for name, kind in TYPES.items()), COMPUTED]) as table:
        table.create()
        loader = Loader(table)
        for kind in FLAWED:
            loader.load(rng, kind)
        for kind in SOUND:
            wait(f"a sound file of {kind[0]} is loaded", lambda: loader.load(rng, kind))
        for ending in "parquet", "csv", "ndjson":
            loader.load_back(ending)
        with in_a_storm(table, STORM_SECONDS, [(loader.load_any,)]) as storm:
            storm.join()
        nemesis.record.add("count", counts=loader.counts)
    nemesis.recover()


KINDS = [(awkward_files,)]
