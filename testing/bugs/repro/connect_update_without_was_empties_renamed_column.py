"""If a later update leaves out a renamed column's `was`, the column silently stops reading its field, and every new event stores null there.

table-file.md says that `was` belongs "in an update that renames", so whoever keeps the table file in a repository takes it out afterwards.
The owner never wrote a `from`. No event is rejected, so none can be replayed, and the built-in log deletes them after their handoff.
Promise: CH2 (docs/guides/changing-tables.md): "A renamed column goes on reading the same field, until you change its `from`."
Cause: `TableSpec::succeeding` in crates/types/src/shaping/evolution.rs hands the implied `from` on only while the file has the `was`.
Right: the column goes on reading `cost`, or the update is refused or asks for confirmation.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _keys_kit import has_saved
from harness import Cluster, need, promised, run


def total(c, name, keeps_was):
    table = c.create(name, {"cost": "long"})
    table["columns"][1].update(name="spend", was="cost")
    c.cli("table", "update", "-", stdin=json.dumps(table))
    c.append(name, [{"__time": "2026-01-01", "cost": 1}])
    need(has_saved(c, name, 1), "the first event was not saved")
    if not keeps_was:
        del table["columns"][1]["was"]
    table["columns"].append({"name": "country", "type": "string"})
    c.cli("table", "update", "-", stdin=json.dumps(table), check=False)
    c.append(name, [{"__time": "2026-01-01", "cost": 10}])
    need(has_saved(c, name, 2), "the second event was not saved")
    return c.rows(f"SELECT SUM(spend) FROM {name}")[0][0]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(total(c, "kept", True) == 11, "the renamed column does not read its field even with its was")
        got = total(c, "tidied", False)
        promised(got == 11, f"the events' costs sum to 11, and the renamed column to {got}")


run(main)
