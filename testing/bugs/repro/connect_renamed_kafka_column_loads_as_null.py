"""After a column that reads `$kafka.key` or a header is renamed, loads of the same files silently store null there.

Promise: CH2 (docs/guides/changing-tables.md): "A renamed column goes on reading the same field".
Cause: in a file such a column reads the field of its present name, whatever its `was`: see `Table::new` in crates/decode/src/shaper.rs
and `path_of` in crates/import/src/input/fields.rs.
Right: the values load as before, or the load is refused.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _durable import Kafka
from harness import Cluster, need, promised, run


def shops(c, kafka, name, origin):
    kafka.create(name)
    table = c.create(name, {"shop": {"type": "string", "from": origin}}, source={"kafka": kafka.address})
    load = ["load", name, c.file("history.json", json.dumps({"__time": "2026-01-01", "shop": "north"})), "--holds", "events"]
    c.cli(*load)
    need(c.rows(f"SELECT shop FROM {name}") == [["north"]], "the file does not fill the column even before the rename")
    table["columns"][1].update(name="store", was="shop")
    c.cli("table", "update", "-", stdin=json.dumps(table))
    c.cli(*load, check=False)
    return c.rows(f"SELECT DISTINCT store FROM {name}")


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka = Kafka(c)
        need(shops(c, kafka, "by_field", "shop") == [["north"]], "a plain column does not follow its rename")
        for name, origin in [("by_key", "$kafka.key"), ("by_header", "$kafka.headers.shop")]:
            rows = shops(c, kafka, name, origin)
            promised(rows == [["north"]], f"one file, loaded before and after the rename of a column from {origin}, gave {rows}")


run(main)
