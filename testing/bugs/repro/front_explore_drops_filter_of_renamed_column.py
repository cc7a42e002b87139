#!/usr/bin/env python3
"""After a column is renamed, a shared link of Explore that filters by it shows the totals of all rows, without a word.

Promise: docs/guides/console.md, "To share the view, copy the page's address"; README, never silently wrong.
Cause: console/src/explore/view.ts, `readView`, looks for filters only under the names of the table's present columns, and ignores the others.
Right: the filtered total, no total, or a notice that names the column. Needs the Python package playwright, and chromium.
"""
from _front import *


def main():
    with browser() as page, Cluster(*SMALL) as c:
        table = c.create("t", {"town": "string"}, replicas=1)
        c.load("t", [{"__time": TODAY - DAY + n, "town": "Bern" if n < 3 else "Oslo"} for n in range(10)])
        link = "table=t&range=All&is.town=%3DBern"
        need(explore(page, c, link)[0] == "3", "the link does not filter")
        table["columns"][1] |= {"name": "city", "was": "town"}
        need(c.call("/v1/tables/t", table, method="PUT")[0] == 200, "the column was not renamed")
        page.reload()
        until(lambda: "town" in page.inner_text("body") or shown(page)[0] in ("3", "10"), 20)
        if "town" not in page.inner_text("body"):
            total = shown(page)[0]
            promised(total != "10", f"the link to the 3 events of Bern shows {total}, and says nothing of its filter")


run(main)
