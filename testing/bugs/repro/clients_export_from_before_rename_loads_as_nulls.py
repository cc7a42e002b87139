"""An export from before a column was renamed loads back with `--holds rows` as nulls in that column, and in NDJSON without any note.

The guide says that each column is then read from the field of its own name, but the column's `was` names the old one, and the load knows that.
Promise: LD4 (docs/guides/loading.md): an export loads back as it was. CH2: "A renamed column goes on reading the same field".
Cause: `for_own_rows` in crates/types/src/shaping/mod.rs drops the `from` that the rename gave. `names_of` in crates/import/src/input/fields.rs
allows for an export that is "older than a rename", but only where it asks for `--holds`.
Right: the values load under the new name, or the load is refused.
"""
import json

from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        table = c.create("t", {"cost": "long"})
        c.load("t", [{"__time": "2026-01-01", "cost": 5}])
        target = f"{c.dir}/t.export.ndjson"
        c.cli("export", "SELECT * FROM t", target)
        load = ["load", "t", target, "--holds", "rows", "--replace", "all"]
        c.cli(*load)
        need(c.rows("SELECT cost FROM t") == [[5]], "the export does not load back even without a rename")
        table["columns"][1].update(name="spend", was="cost")
        c.cli("table", "update", "-", stdin=json.dumps(table))
        done = c.cli(*load, check=False)
        rows = c.rows("SELECT spend FROM t")
        promised(rows == [[5]], f"the renamed column has {rows}, and the load said: {done.stderr.strip()}")


run(main)
