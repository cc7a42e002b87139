"""Once the Debezium table of the guide has a row, every update of it is refused, as if the key's formula had changed.

So is setting `key_format` or `tombstones`, which is the only way to end a stall at a deletion.
Promise: docs/guides/changing-tables.md: a column can be added. 0.4 takes this update.
Cause: `computes_like` in crates/types/src/keyed.rs looks operands up with `columns.find`, which lacks those with "stored": false.
Right: the column is added.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _keys_kit import create, has_saved
from harness import Cluster, need, promised, run


def refusal(c, name, stored):
    columns = {
        "former_id": {"type": "long", "from": "before.id", "stored": stored},
        "id": {"type": "long", "from": "after.id", "as": "COALESCE(id, former_id)"},
    }
    table = create(c, name, columns, key=["id"])
    c.append(name, [{"after": {"id": 1}}])
    need(has_saved(c, name, 1), "the row was not saved")
    table["columns"].append({"name": "extra", "type": "long"})
    done = c.cli("table", "update", "-", stdin=json.dumps(table), check=False)
    return done.returncode and done.stderr


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(not refusal(c, "control", True), "the control with a stored column failed")
        said = refusal(c, "campaigns", False)
        promised(not said, f"adding a column got: {said}")


run(main)
