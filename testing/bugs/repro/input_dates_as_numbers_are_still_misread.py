#!/usr/bin/env python3
"""Times such as 2024030508 and 202403050815 are stored in 2034 and 1976, and one 20240305 among other times in 1970, with exit 0.

Promise: docs/reference/table-file.md: a value that does not convert rejects its record; docs/guides/loading.md: inference asks rather than
guess. Its own note says of a time in another form that "a load fails". This is the rest of input_times_are_misread.py.
Causes, under crates/import/src/:
- infer/times.rs, `FORMATS`, lacks `yyyyMMddHH`, so hours that all fit it are given `epoch_s`; doubts.rs, `likely_format`, lacks `yyyyMMddHHmm`.
- infer/times.rs, `misread_by`, looks only for other epoch units, though it has counted the cells that fit `yyyyMMdd` and `yyyyMMddHHmmss`. CSV
  gives those as numbers, and so as milliseconds. The same cell as a string of JSON is read rightly.
Right: each is stored in March 2024, or the load fails.
"""
from harness import *

ISO, MILLIS = "2024-03-05T08:00:00Z", "1709625600000"
# The first three are controls.
CASES = [[ISO], [MILLIS], ["20240305", "20240306"]]
CASES += [[f"20240305{hour:02}" for hour in range(24)], [f"2024030508{minute:02}" for minute in range(60)]]
CASES += [[ISO] * 10 + ["20240305"], [MILLIS] * 10 + ["20240305080001"]]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for number, cells in enumerate(CASES):
            done = c.cli("load", f"t{number}", c.file("rows.csv", "__time,n\n" + "".join(f"{cell},1\n" for cell in cells)), check=False)
            times = [] if done.returncode else c.rows(f"SELECT MIN(__time), MAX(__time) FROM t{number}")[0]
            is_right = all(time.startswith("2024-03") for time in times)
            need(number > 2 or times and is_right, f"the control {cells} gave {times}")
            promised(is_right, f"a file from {cells[0]} to {cells[-1]} is stored as {times}")


run(main)
