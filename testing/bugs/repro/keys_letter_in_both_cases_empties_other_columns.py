"""A column `t` that reads the field `T` is null for good once a nested object has had `t` and `T`, or one rejected record has.

Promise: IN2 and UP1 (docs/reference/table-file.md): a record that has a letter only in its other case is rejected, and can be replayed.
Cause: `Selection::fields` in crates/decode/src/selection.rs notes a letter without its path, and before the record is accepted.
`Conventions::exact_names` then holds at every depth, and nothing tells of it or takes it back.
Right: `k.t` and `k.T` say nothing about the outer `T`, and a rejected record changes nothing. So no `t` is stored as null.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _keys_kit import has_saved
from _sql import control, right
from harness import Cluster, need, now_ms, run

BETWEEN = {
    "plain": ({"T": 2, "k": {"t": 10}}, [[1], [2], [3]]),
    "nested": ({"T": 2, "k": {"t": 10, "T": 11}}, [[1], [2], [3]]),
    "rejected": ({"__time": "no time", "T": 2, "t": 2}, [[1], [3]]),
}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        for name, (between, wanted) in BETWEEN.items():
            spec = c.create(name, {"t": "long", "opened": {"type": "long", "from": "k.t"}}, replicas=1, source={"partitions": 1})
            for count, event in enumerate([{"T": 1}, between, {"T": 3}], 1):
                c.append(name, [{"__time": now_ms(), **event}])
                need(has_saved(c, name, count), "an event was not saved")
            judge = control if name == "plain" else right
            judge(c, f'SELECT t FROM "{name}"', [])
            spec["columns"][1]["from"] = "T"
            c.cli("table", "update", "-", "--yes", stdin=json.dumps(spec))
            c.cli("table", "replay", name, check=False)
            judge(c, f'SELECT t FROM "{name}" ORDER BY 1', wanted)


run(main)
