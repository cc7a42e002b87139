"""After a column that a view's subquery reads is renamed or dropped, the view takes the outer table's column of that name, and answers wrongly.

So a view of the users who have consented shows all users, and one of those who have not shows none.
Promise: VW3 (docs/reference/statements.md): a view "goes by names, so it fails while one is dropped or renamed".
Cause: crates/sql/src/resolve/views/mod.rs resolves the stored text anew, and nothing records which table each name was bound to.
Right: the view fails, as it does if the outer table has no such column, or it keeps its meaning, or the update is refused.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused, shop
from harness import Cluster, need, run


def view_after(c, name, column, becomes):
    table = c.create(name, {column: "long"})
    c.load(name, [{"__time": "2026-01-01", column: 1}])
    c.rows(f"CREATE VIEW of_{name} AS SELECT id FROM users WHERE id IN (SELECT {column} FROM {name})")
    query = f"SELECT id FROM of_{name}"
    control(c, query, [[1]])
    table["columns"][1] = {"name": "user_id", "type": "long", **becomes}
    c.cli("table", "update", "-", "--yes", stdin=json.dumps(table), check=False)
    return query


def main():
    with Cluster(*ONE_OF_EACH) as c:
        shop(c)
        status, reply = c.sql(view_after(c, "control", "who", {"was": "who"}))
        need(status == 400 or reply["rows"] == [[1]], f"the control gave {reply}")
        right_or_refused(c, view_after(c, "renamed", "id", {"was": "id"}), [[1]])
        right_or_refused(c, view_after(c, "dropped", "id", {}), [[1]])


run(main)
