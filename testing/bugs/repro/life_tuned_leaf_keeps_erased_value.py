#!/usr/bin/env python3
"""Days that were rolled up with keep.tuned keep an erased value in the definition of a summary that tuning chose.

Promise: docs/guides/erasure.md, "erase a person". It admits that such days "keep it until they expire".
Cause: a deletion drops the chosen summary from the table, but not from the lists of rolled-up days (catalog/src/erasure.rs).
Right: the value leaves the catalog and the leaves, or the deletion is refused.
"""
import pathlib
from _life import *

SOONER = ["--tuning-patience", "2s", "--tuning-interval", "1s", "--tuning-rows", "100000"]
ASKED = "SELECT person, SUM(CASE WHEN person = 'erased-person' THEN k END) FROM t GROUP BY 1"


def main():
    with Cluster(*QUICK, *SOONER) as c:
        table = c.create("t", {"person": "string", "k": "long"}, summaries=[{"by": ["person"], "aggregates": ["COUNT(*)"]}])
        lines = (f"{TODAY - 10 * DAY + n * 50},{('one', 'erased-person', 'other')[n % 3]},{n % 5}\n" for n in range(1_200_000))
        c.cli("load", "t", c.file("rows.csv", "__time,person,k\n" + "".join(lines)))

        def ask_and_look():
            c.sql(ASKED, cache=False)
            return c.rows("SELECT 1 FROM sys.tuning WHERE origin = 'chosen' AND definition LIKE '%erased-person%'")

        need(until(ask_and_look, 90, 0.05), "tuning chose no summary with the value")
        update(c, table, keep={"raw": "2d", "tuned": True, "sample": 0})
        rolled_up(c)
        code, reply = delete(c, where="person = 'erased-person'")
        if code == 400:
            return
        need(code == 200 and settled(c, seconds=60), f"the deletion got {code} {reply}, or was not carried out")
        (leaf,), = c.rows("SELECT segment FROM sys.segments")
        copies = need([it for it in pathlib.Path(c.dir).rglob(f"*{leaf}*") if it.is_file()], "the leaf's file was not found")
        promised(all(b"erased-person" not in it.read_bytes() for it in copies), "the rewritten leaf still has the value")


run(main)
