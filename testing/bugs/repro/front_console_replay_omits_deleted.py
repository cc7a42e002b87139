#!/usr/bin/env python3
"""The console's report of a replay does not say that rows were left out because a deletion covers them.

Promise: README.md, promise 7: every record that was read is stored or counted. `baton table replay` gives that count.
Cause: console/src/table/rejected.tsx did not read the reply's `deleted`.
Right: the report has the count.
Needs the Python package playwright, and chromium.
"""
from _front import *


def main():
    with browser() as page, Cluster(*SMALL) as c:
        table = c.create("t", {"person": "long", "price": "long"}, replicas=1)
        c.append("t", [{"__time": TODAY, "person": person, "price": 2.5} for person in (1, 7, 7)])
        need(until(lambda: c.call("/v1/tables/t/rejected?dry_run=true", method="DELETE")[1].get("events") == 3), "nothing was rejected")
        need(c.call("/v1/tables/t/delete", {"where": "person = 7"})[0] == 200, "the deletion failed")
        table["columns"][-1]["type"] = "double"
        need(c.call("/v1/tables/t?confirm=true", table, method="PUT")[0] == 200, "the update failed")
        page.goto(f"{c.url}/#table?table=t")
        page.get_by_role("button", name="Replay", exact=True).click()
        report = page.locator(".notice", has_text="Replayed 3 events").filter(has_not_text="So far").inner_text()
        need(c.rows("SELECT person FROM t") == [[1]], "the replay did not leave out the deleted rows")
        promised("deleted or replaced: 2 rows" in report, f"two rows were left out, and the report is {report!r}")


run(main)
