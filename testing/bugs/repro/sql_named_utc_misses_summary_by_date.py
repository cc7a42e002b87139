#!/usr/bin/env python3
"""With `"time_zone": "UTC"`, a summary by a column's month or date does not answer its own text, so rolled-up days give `rows_gone`.

Promise: docs/concepts/summaries.md, "A query can use a summary if everything that it reads is a key", and docs/guides/roll-up.md.
Cause: these calls carry the query's zone, the key's have none, and expressions are matched by their form.
Right: the answer of the control, which names no zone and so is in UTC too.
"""
from _life import *

KEYS = {"month": "DATE_TRUNC('month', d)", "day": "CAST(ts AS DATE)", "month_of_time": "DATE_TRUNC('month', ts)"}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *QUICK) as c:
        for name, key in KEYS.items():
            c.create(f"by_{name}", {"d": "date", "ts": "timestamp", "n": "long"}, keep={"raw": "30d"}, summaries=[{"by": [key], "aggregates": ["SUM(n)"]}])
            c.load(f"by_{name}", [{"__time": TODAY - 99 * DAY, "d": "2024-03-05", "ts": "2024-03-05T01:00:00Z", "n": n} for n in (1, 20)])
        for name, key in KEYS.items():
            need(until(lambda: c.sql(f"SELECT n FROM by_{name}")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
            query = f"SELECT {key}, SUM(n) FROM by_{name} GROUP BY 1"
            right, reply = c.rows(query), c.sql(query, time_zone="UTC")[1]
            promised(reply.get("rows") == right, f"in UTC, {key} gave {reply.get('rows', reply.get('code'))}, not {right}")


run(main)
