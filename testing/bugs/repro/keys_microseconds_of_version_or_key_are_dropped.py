"""A timestamp in a table's `version` or `key` silently loses its microseconds, so an older change wins, or two rows become one.

PostgreSQL's `updated_at` has microseconds. table-file.md does say that a timestamp's finer digits are dropped, but changing-rows.md
offers timestamps as versions and keys without a warning.
Promise: KY1 (docs/guides/changing-rows.md): a key's row is that of the highest version. EO6: each record is stored or counted otherwise.
Cause: `Input::convert` in crates/decode/src/cell.rs cuts a time to milliseconds, also where rows are ranked or told apart by it.
Right: the later change wins and both keys stay, or the table or the load is refused.
"""
import json

from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

COLUMNS = [{"name": "id", "type": "long"}, {"name": "updated_at", "type": "timestamp"}, {"name": "state", "type": "string"}]


def states(c, name, later, earlier, **rules):
    """The table's states after the later change and then the earlier one, or None if something is refused."""
    if c.cli("table", "create", "-", stdin=json.dumps({"name": name, "columns": COLUMNS, **rules}), check=False).returncode:
        return None
    for fraction, state in [(later, "paid"), (earlier, "new")]:
        row = {"id": 1, "updated_at": f"2026-01-01T10:00:00.{fraction}Z", "state": state}
        if c.cli("load", name, c.file("row.json", json.dumps(row)), "--holds", "events", check=False).returncode:
            return None
    return [row[0] for row in c.rows(f"SELECT state FROM {name} ORDER BY 1")]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        cases = [("version", {"key": ["id"], "version": "updated_at"}, ["paid"]), ("key", {"key": ["id", "updated_at"]}, ["new", "paid"])]
        for name, rules, wanted in cases:
            need(states(c, f"coarse_{name}", "009", "001", **rules) == wanted, "the control with milliseconds failed")
            got = states(c, f"fine_{name}", "000900", "000100", **rules)
            promised(got in (None, wanted), f"with times 800 microseconds apart in its {name}, the table has {got}, not {wanted}")


run(main)
