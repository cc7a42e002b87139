"""If a retention has hidden a table's rows at once, clocks that go back show them again, though they are in the future of those clocks.

They stay hidden if the table also has a row that expired later.
Promise: docs/guides/retention.md: expired rows stay hidden while the clocks are behind, unless the table's other rows bear the earlier time out.
Cause: `keeping_expired_rows_hidden` in crates/catalog/src/expiry.rs looks for expired rows only from `retained_at_start` on.
Right: the row stays hidden, also through an update of the table.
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
                return c.rows(f"SELECT age FROM {table}")

            for table, ages in ("control", [0, 1200]), ("t", [1200]):
                spec = c.create(table, {"age": "long"}, replicas=1, chunk="1s")
                c.load(table, [{"__time": now_ms() - age * 1000, "age": age} for age in ages])
                c.cli("table", "update", c.file("changed.json", json.dumps({**spec, "retention": "10s"})), "--yes")
            need(until(lambda: not shown("t") and not shown("control"), 60), "the rows did not expire")
            need(not until(lambda: shown("t"), 8), "the row comes back with the right time too")
            set_clocks("-1h")
            is_back = until(lambda: shown("t"), 10)
            need(not until(lambda: shown("control"), 2), "the row comes back beside a younger one too")
            promised(not is_back, "an expired row shows again while all clocks are an hour behind, though it is 40 minutes in their future")
            c.cli("table", "update", c.file("changed.json", json.dumps({**spec, "retention": "10s", "chunk": "2s"})), "--yes")
            promised(not until(lambda: shown("t"), 3), "an expired row shows again after its table's chunk has changed, while all clocks are behind")


run(main)
