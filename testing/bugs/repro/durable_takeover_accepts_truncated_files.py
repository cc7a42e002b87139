#!/usr/bin/env python3
"""A takeover accepts a restored deep storage in which a file is cut short, as an interrupted copy leaves it.

Promise: docs/guides/catalog.md, the takeover "checks that deep storage has every file that it needs".
Cause: `missing_files` in cli/src/catalog/mod.rs compares only names.
Right: it changes nothing and names the file, and succeeds once the file is whole.
"""
from _durable import *


def main():
    with Cluster(*SMALL, "--compaction", "false") as c:
        c.create("t", {"n": "long"}, tuning="off")
        c.load("t", events(0, 100))
        name = c.rows("SELECT * FROM sys.segments WHERE table_name = 't' AND origin = 'load'")[0][1]
        c.append("t", events(100, 10))
        need(until(lambda: count(c) == 110), "the events were not saved")
        back_up(c)
        whole = open(path := f"{c.dir}/backup/segments/{name}", "rb").read()
        for size in (len(whole) - 1, 0):
            os.truncate(path, size)
            done = restore(c)
            if not promised(done.returncode == 1 and name in done.stderr, f"with {size} of a file's {len(whole)} bytes, the takeover said {done.stdout!r}"):
                return
        open(path, "wb").write(whole)
        promised((done := restore(c)).returncode == 0, f"with whole files, the takeover said {done.stderr}")
        need(until(lambda: count(c) == 110), "the restored cluster does not answer")


run(main)
