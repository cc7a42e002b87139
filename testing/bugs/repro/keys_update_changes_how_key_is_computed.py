"""An update may give a key's or a version's column another `as` without a word, after which changes and deletions silently miss their rows.

Promise: KY3 (docs/guides/changing-rows.md): "These fields cannot be changed, and their columns can only be renamed."
Cause: `validate_key_change` in crates/types/src/keyed.rs compares only the columns' stored names.
Right: the update is refused, or asks for confirmation.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _keys_kit import create
from harness import Cluster, need, promised, run

COLUMNS = {"email": "string", "changed": "long", "op": "string", "city": "string"}


def left_after_deletion(c, column, expression):
    name = f"new_{column}"
    table = create(c, name, COLUMNS, key=["email"], version="changed", deleted="op = 'd'")
    c.load(name, [{"email": "Ann@example.com", "changed": 5000, "op": "c"}])
    table["columns"][list(COLUMNS).index(column)]["as"] = expression
    c.cli("table", "update", "-", stdin=json.dumps(table), check=False)
    c.load(name, [{"email": "Ann@example.com", "changed": 6000, "op": "d"}])
    return c.rows(f"SELECT email FROM {name}")


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(left_after_deletion(c, "city", "LOWER(city)") == [], "the deletion fails even after a change of another column")
        for column, expression in [("email", "LOWER(email)"), ("changed", "changed / 1000")]:
            rows = left_after_deletion(c, column, expression)
            promised(rows == [], f"the update to {expression} was accepted, and the row's deletion left {rows}")


run(main)
