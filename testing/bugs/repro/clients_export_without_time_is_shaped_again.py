"""The export of a table with a key and no `__time` loads back without the demand for `--holds`, so its computed columns are computed twice.

Each row then replaces its sound original, and a plain load cannot be rolled back.
Promise: LD4 (docs/guides/loading.md): "If a file could be either, you must say which."
Cause: `Binding::doubt` in crates/import/src/input/fields.rs takes a file without a field `__time` for events, even if the table has none.
Right: the load is refused until `--holds` says what the file has, as it is for the same table with a `__time`.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create
from harness import Cluster, need, promised, run


def loaded_back(c, name, time, ending):
    create(c, name, {**time, "id": "long", "price": {"type": "long", "as": "price * 100"}}, key=["id"])
    c.load(name, [{"__time": "2026-01-01", "id": 1, "price": 5}])
    need(c.rows(f"SELECT price FROM {name}") == [[500]], "the event was not shaped")
    target = f"{c.dir}/{name}.{ending}"
    c.cli("export", f"SELECT * FROM {name}", target)
    c.cli("load", name, target, check=False)
    return c.rows(f"SELECT price FROM {name}")


def main():
    with Cluster(*ONE_OF_EACH) as c:
        for ending in ["parquet", "csv", "ndjson"]:
            need(loaded_back(c, f"timed_{ending}", {"__time": "timestamp"}, ending) == [[500]], "the control was shaped again")
            rows = loaded_back(c, f"plain_{ending}", {}, ending)
            promised(rows == [[500]], f"after its own export as {ending} was loaded, a price of 500 is {rows}")


run(main)
