#!/usr/bin/env python3
"""What 0.3.0 stored with a cast between a date and a string must keep its meaning, now that such a cast goes by the day.

Promise: docs/development/formats.md: stored deletions, row filters, formulas and summaries keep their meaning.
No deletion or row filter has such a cast, since those must not fail on any row.
Right: they do, and a summary is read by its text.
"""
from _upgrade import *
from _sql import right

LATE = "2024-02-29T00:00:00+01:00"
KEYS = ["CAST(day AS VARCHAR)", "CAST(s AS DATE)"]


def main():
    with OldCluster(V0_3, *QUICK) as c:
        columns = {"day": "date", "s": "string", "tags": "string[]", "nothing": "string"}
        row = {"__time": TODAY - 10 * DAY, "day": "2024-02-29", "s": LATE, "tags": [None]}
        formulas = {"text": {"type": "string", "as": KEYS[0]}, "cast": {"type": "timestamp", "as": KEYS[1]}}
        c.create("t", {**columns, "n": "long", **formulas}, source={"partitions": 1})
        c.load("t", [{**row, "n": 1}])
        queries = ['SELECT DISTINCT "text", "cast" FROM t']
        before = {query: c.rows(query) for query in queries}

        def check():
            for query, rows in before.items():
                right(c, query, rows)
            right(c, "SELECT day::text, s::date::text, day = s, tags && nothing FROM t WHERE n = 1 AND s::date = day", [["2024-02-29", "2024-02-29", True, None]])

        def load_after_update(number):
            table = c.call("/v1/tables/t")[1]
            table["columns"].append({"name": f"added{number}", "type": "long"})
            update(c, table)
            c.load("t", [{**row, "n": number}])

        c.upgrade(finish=False)
        load_after_update(2)
        check()
        c.finish()
        load_after_update(3)
        check()


run(main)
