#!/usr/bin/env python3
"""Some usual ways to write a time are stored as another time: CSV's 20240305080001 in the year 2611, `01:30 EST` as EDT, `03:00 PM` as 3 at night.

Promise: docs/reference/table-file.md: "A value converts if nothing is lost. One that does not convert rejects its record", and a time
without a `format` may have a "form that cannot be misread". Inference's own note says of a misfit that "a load fails".
Causes, under crates/:
- import/src/input/csv.rs, `read_events`: a cell of digits, even a quoted one, becomes a JSON number, and so milliseconds. The same text
  in JSON or Parquet is read by `yyyyMMddHHmmss` or `yyyyMMdd` (types/src/convert.rs, `USUAL_PATTERNS`).
- types/src/time_text/pattern.rs, `ABBREVIATIONS`: EST and EDT are one zone, so the hour that the clocks repeat is stored on top of the one
  before it, in Java's `Date.toString()`. Arizona's MST is an hour off all summer.
- the same file, `Fields::time`: `H` wins over a PM that contradicts it. Other contradictions give no time.
- import/src/infer/times.rs, `TimeFormat::read`, counts `3/26/24` as a misfit of `M/d/yyyy`, and seconds as a misfit of milliseconds. The load
  then takes the one for the year 24, and the other for January 1970, for which propose.rs, `take_time`, gives not even a note.
- types/src/time_text/mod.rs, `read_time`: in `2024-03-05 08-15` the minutes are taken for an offset of 15 hours.
Right: each is stored as the time that it means, or the load fails.
"""
from harness import *

JAVA, CLOCK = "EEE MMM dd HH:mm:ss z yyyy", "MM/dd/yyyy HH:mm a"
# The column's format, a cell that is read rightly, and one that is not, with what they mean.
DECLARED = [
    (None, ("20240305T080001", "2024-03-05T08:00:01"), ('"20240305080001"', "2024-03-05T08:00:01")),
    (None, ("2024-03-05", "2024-03-05T00:00:00"), ("20240305", "2024-03-05T00:00:00")),
    (JAVA, ("Sun Nov 03 01:30:00 EDT 2024", "2024-11-03T05:30:00"), ("Sun Nov 03 01:30:00 EST 2024", "2024-11-03T06:30:00")),
    (CLOCK, ("03/05/2024 15:00 PM", "2024-03-05T15:00:00"), ("03/05/2024 03:00 PM", "2024-03-05T15:00:00")),
    (None, ("2024-03-05 08:15", "2024-03-05T08:15:00"), ("2024-03-05 08-15", "2024-03-05T08:15:00")),
]
INFERRED = [
    (("3/25/2024", "2024-03-25T00:00:00"), ("3/24/24", "2024-03-24T00:00:00")),
    (("1700000001000", "2023-11-14T22:13:21"), ("1700000000", "2023-11-14T22:13:20")),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        names = (f"t{number}" for number in range(100))

        def earliest(cells, column=None):
            """`None` if the load fails."""
            table = next(names)
            if column:
                c.create(table, {"__time": column, "n": "long"})
            if c.cli("load", table, c.file("rows.csv", "ts,n\n" + "".join(f"{cell},1\n" for cell in cells)), check=False).returncode == 0:
                return c.rows(f"SELECT MIN(__time) FROM {table}")[0][0][:19]

        for format, (control, its_time), (cell, time) in DECLARED:
            column = {"type": "timestamp", "from": "ts", **({"format": format} if format else {})}
            need(earliest([control], column) == its_time, f"{control} is not read")
            stored = earliest([cell], column)
            promised(stored in (None, time), f"{cell} with the format {format} is stored as {stored}, not {time}")
        for (usual, its_time), (cell, time) in INFERRED:
            need(earliest([usual] * 20) == its_time, f"{usual} is not read")
            stored = earliest([usual] * 20 + [cell])
            promised(stored in (None, time), f"in an inferred table, {cell} after 20 of {usual} is stored as {stored}")


run(main)
