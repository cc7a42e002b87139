#!/usr/bin/env python3
"""Valid CSV is refused as having stray quotes if the lines of a cell end in commas, and the time after it is a number.

Promise: a quoted cell may have line breaks (RFC 4180). 0.3.0 loaded this file.
Cause: crates/import/src/input/cells.rs, `has_records_for_lines`: a number may be no time, so the empty text after a comma resembles it.
Right: the file is loaded without `--quoting on`.
"""
from harness import *

LETTER = "Hi Bob,\nthanks,\nAnn"


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"text": "string"})
        done = c.cli("load", "t", c.file("letters.csv", f'text,__time\n"{LETTER}",1704067200000\n'), check=False)
        promised(c.rows("SELECT text FROM t") == [[LETTER]], f"the letter was not loaded: {done.stderr[-300:]}")


run(main)
