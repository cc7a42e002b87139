"""If a table has one hidden row from before its retention was set, clocks that go back show all expired rows again, also those that expired by measured time.

Promise: docs/guides/retention.md: "Rows that have expired by measured time stay hidden while the clocks are behind." The old row is
from 20 minutes before the start, so it is in the future of the wrong clocks, and does not bear them out.
Cause: `keeping_expired_rows_hidden` in crates/catalog/src/expiry.rs gives up if any row was too old at the clock's start, as after every first or shorter retention that hides rows.
Right: the row that expired by measured time stays hidden.
Needs: libfaketime.
"""
import json
import os
import tempfile

from _durable import SMALL
from _known import shifted_clock
from harness import Cluster, need, now_ms, promised, run, until


def main():
    with tempfile.TemporaryDirectory() as folder:

        def set_clocks(offset):
            with open(f"{folder}/new", "w") as out:
                out.write(offset + "\n")
            os.replace(f"{folder}/new", f"{folder}/offset")

        set_clocks("+0")
        with Cluster(*SMALL, env=shifted_clock(f"{folder}/offset")) as c:

            def shown(table):
                return c.rows(f"SELECT age FROM {table} WHERE age = 0")

            for table, ages in ("control", [0]), ("t", [0, 1200]):
                spec = c.create(table, {"age": "long"}, replicas=1, chunk="1s")
                c.load(table, [{"__time": now_ms() - age * 1000, "age": age} for age in ages])
                c.cli("table", "update", c.file("changed.json", json.dumps({**spec, "retention": "10s"})), "--yes")
            need(until(lambda: not shown("t") and not shown("control"), 60), "the rows did not expire")
            need(not until(lambda: shown("t"), 8), "the row comes back with the right time too")
            set_clocks("-1h")
            is_back = until(lambda: shown("t"), 10)
            need(not until(lambda: shown("control"), 2), "the row comes back without the older one too")
            promised(not is_back, "a row that had expired by measured time shows again while all clocks are an hour behind")


run(main)
