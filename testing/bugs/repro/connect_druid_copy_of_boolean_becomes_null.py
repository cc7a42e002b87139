"""A converted transform that copies a field into a long silently stores null for `true` and `false`. 0.4.0 rejected such events.

Druid's expressions have them as 1 and 0, so a sum of clicks is now null. Also, a column that compares two copied fields is no longer carried over.
Promise: CL5 (docs/guides/from-druid.md): the notes name what could not be carried over.
Cause: `translate` in crates/cli/src/supervisor/expression.rs reads a copied field as text, and TRY_CAST makes null of 'true'.
Right: the sum is 2, or the events are refused.
"""
import json
from types import SimpleNamespace

from _connect_kit import lines, supervisor
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, now_ms, promised, run

SCHEMA = {
    "dimensionsSpec": {"dimensions": [{"type": "long", "name": "clicks"}]},
    "transformSpec": {"transforms": [{"type": "expression", "name": "clicks", "expression": "clicked"}]},
}


def total(c, name, values):
    spec = supervisor(name, SimpleNamespace(address="127.0.0.1:9092"), **SCHEMA)
    columns = json.loads(c.cli("infer", c.file("supervisor.json", spec)).stdout)["columns"]
    c.cli("table", "create", "-", stdin=json.dumps({"name": name, "columns": columns}))
    done = c.cli("load", name, c.file("events.json", lines({"ts": now_ms(), "clicked": it} for it in values)), check=False)
    return "refused" if done.returncode else c.rows(f"SELECT SUM(clicks) FROM {name}")[0][0]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(total(c, "numbers", [1, 0, 1]) == 2, "numbers are not copied")
        got = total(c, "booleans", [True, False, True])
        promised(got in (2, "refused"), f"true, false and true sum to {got}")


run(main)
