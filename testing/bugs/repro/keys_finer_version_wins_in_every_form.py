#!/usr/bin/env python3
"""An older change wins over one that is some microseconds newer, in each way of writing a time, of reading it, and of storing the rows.

Promise: KY1 (docs/guides/changing-rows.md): a key's row is that of the highest version.
Cause: a timestamp was cut to milliseconds before rows were ranked by it.
Right: the newer change wins, also after a fold. A correction that has the version which a query gave still replaces its row.
"""
import pyarrow as pa
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create, has_saved, load_columns, status_of
from harness import Cluster, need, promised, run, until

# The column `v`, and how it gets a time that is so many hundred microseconds after a whole second.
FORMS = {
    "iso": ({}, lambda n: {"v": f"2026-01-01T10:00:00.000{n}00Z"}),
    "postgresql": ({}, lambda n: {"v": f"2026-01-01 11:00:00.000{n}+01"}),
    "nanos": ({"format": "epoch_ns"}, lambda n: {"v": 1767261600 * 10**9 + n}),
    "seconds": ({"format": "epoch_s"}, lambda n: {"v": f"1767261600.000{n}"}),
    "by_size": ({}, lambda n: {"v": 1767261600 * 10**6 + n}),
    "pattern": ({"format": "yyyyMMddHHmmssSSSSSS"}, lambda n: {"v": f"20260101100000000{n}00"}),
    "first_known": ({"as": "COALESCE(v, w)"}, lambda n: {"vw"[n == 9]: f"2026-01-01T10:00:00.000{n}Z"}),
    "highest": ({"as": "GREATEST(v, w)"}, lambda n: {"v": "2026-01-01T10:00:00.0002Z", "w": f"2026-01-01T10:00:00.000{n}Z"}),
}


def states(c, name):
    return [state for state, in c.rows(f"SELECT state FROM {name} ORDER BY id")]


def main():
    with Cluster(*ONE_OF_EACH, "--seal-lag", "1s", "--seal-rows", "1") as c:
        for name, (column, written) in FORMS.items():
            columns = {"id": "long", "w": "timestamp", "v": {"type": "timestamp", **column}, "state": "string"}
            create(c, name, columns, key=["id"], version="v", replicas=1, source={"partitions": 1})
            c.append(name, [{"id": id, "state": f"at {n}", **written(n)} for id, n in [(1, 9), (1, 1), (2, 1), (2, 9)]])
        for name in FORMS:
            need(has_saved(c, name, 4), "the changes were not saved")
            promised(states(c, name) == ["at 9"] * 2, f"{name} has {states(c, name)}")

        c.cli("table", "delete", "iso", "--where", "id = 2", "--yes")
        need(until(lambda: not status_of(c, "iso")["masks"], 120), "the deletion was not folded")
        load_columns(c, "iso", id=[1, 2], v=pa.array([1767261600 * 10**6 + 500] * 2, pa.timestamp("us")), state=["at 5"] * 2)
        promised(states(c, "iso") == ["at 9"], f"after a fold and older rows of Parquet, the table has {states(c, 'iso')}")
        c.cli("sql", "INSERT INTO iso (id, v, state) SELECT id, v, 'corrected' FROM iso")
        promised(states(c, "iso") == ["corrected"], "a correction with the row's own version did not replace it")


run(main)
