#!/usr/bin/env python3
"""Finishing the upgrade changes a column's values under a row filter, so giving the same grant again shows a user the rows that it hid.

Promise: docs/guides/changing-tables.md: a column that a grant's row filter reads cannot be widened until the grant is revoked; a user
reads only the rows that pass the filter, as `baton user list` shows it.
Cause: crates/catalog/src/columns.rs, `Table::cast_in_steps`, turned '5' into '5.0' without the check of `Catalog::check_row_filters`. The stored
grant keeps the earlier expression, but its text now means other rows: `v <> '5'` hides nothing once it is compiled again, and until
then a user with `v <> '5.0'` is shown rows with '5.0'.
Right: such a column keeps its values, or the upgrade cannot be finished until the grant is revoked.
"""
from _upgrade import *


def main():
    with OldCluster(V0_3, *QUICK, "--servers", "1", "--ingesters", "1", token="a" * 40) as c:
        table = c.create("t", {"v": "long", "n": "long"})
        c.load("t", [{"__time": 0, "v": 5, "n": 5}, {"__time": 0, "v": 6, "n": 6}])
        for wider in ["double", "string"]:
            c.load("t", [{"__time": 0, "v": 6, "n": 6}])
            table["columns"][1]["type"] = wider
            update(c, table)
        token = c.cli("user", "create", "bob").stdout.strip()

        def granted_rows():
            c.cli("user", "grant", "bob", "t", "read", "--where", "v <> '5'")
            return c.rows("SELECT DISTINCT n FROM t ORDER BY 1", token=token)

        need(granted_rows() == [[6]], "the filter does not hide the row")
        c.upgrade(finish=False)
        need(granted_rows() == [[6]], "the filter does not hide the row before the upgrade is finished")
        promised(until(lambda: "revoke that grant" in c.cli("upgrade", "finish", check=False).stderr, 15, 0.5), "the finish says nothing of the column")
        rows = granted_rows()
        promised(rows == [[6]], f"after the upgrade, the same grant shows {rows}, where it showed [[6]]")
        c.cli("user", "revoke", "bob", "t")
        c.finish()
        promised(c.rows("SELECT DISTINCT v FROM t ORDER BY 1") == [["5.0"], ["6.0"]], "a number has two texts after the grant was revoked")


run(main)
