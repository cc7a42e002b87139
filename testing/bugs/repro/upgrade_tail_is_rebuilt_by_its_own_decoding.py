#!/usr/bin/env python3
"""A lost tail that 0.3.1 began and this release continued must be rebuilt with the rows that each of them made.

Promise: a saved event never disappears. This release reads records that 0.3.1 rejected or read otherwise, and a rebuilt file must have its digest.
Right: the same rows before and after the files are lost. Formats that 0.3.1 cannot read are refused until the upgrade is finished.
"""
import glob
import json
import os

from _upgrade import V0_3_1, OldCluster
from harness import need, now_ms, promised, run, until

QUERY = "SELECT n, note, b FROM t ORDER BY n"


def main() -> None:
    with OldCluster(V0_3_1, "--servers", "1", "--ingesters", "1", "--threads", "2") as c:

        def append(first: int) -> None:
            fields = [{"NOTE": "a"}, {"note": "\ud83d"}, {"b": "t"}]
            c.append("t", [{"__time": now_ms(), "n": n, **more} for n, more in enumerate(fields, first)])

        def rows() -> list | None:
            status, reply = c.sql(QUERY)
            return reply["rows"] if status == 200 else None

        table = c.create("t", {"n": "long", "note": "string", "b": "boolean"}, chunk="1d", replicas=1)
        append(1)
        need(until(lambda: rows() == [[1, None, None]]), "0.3.1 gave other rows")
        c.upgrade(finish=False)
        table["columns"][1]["format"] = "1,234.5"
        refusal = c.cli("table", "update", c.file("t.json", json.dumps(table)), check=False).stderr
        promised("upgrade finish" in refusal, f"a number's format was not refused during the upgrade: {refusal}")
        c.finish()
        append(4)
        right = [[1, None, None], [4, "a", None], [5, "\ufffd", None], [6, None, True]]
        promised(until(lambda: rows() == right), f"after the upgrade the rows are {rows()}")
        for path in need(glob.glob(f"{c.dir}/**/deep/segments/*", recursive=True), "the tail has no files"):
            os.remove(path)
        c.stop_and_start()
        promised(until(lambda: rows() == right, 60), f"after the loss of the tail's files the answer is {c.sql(QUERY)}")


run(main)
