#!/usr/bin/env python3
"""After a rename, `--drop-summaries` asks to confirm the loss of a summary by its former columns, which may now name another summary.

Promise: RQ8, RQ9 and CH2 (docs/reference/api.md, docs/guides/changing-tables.md): a dry run says what would go.
docs/reference/system-tables.md has `sys.tuning` show summaries "as a table file would declare them".
Cause: `Table::summary_name` in crates/catalog/src/leaves.rs, and `sys.tuning`, print the stored names of columns. `rows_gone`
and `baton advise` turn them into the declared ones by `Columns::declared_summary`.
Right: both use the names that the table has now.
"""
import json

from _life import QUICK, TODAY, rolled_up, update
from harness import DAY, Cluster, need, promised, run


def lost_summaries(c, column):
    body = {"where": "user_id = 7", "forget": [column], "drop_summaries": True}
    status, reply = c.call("/v1/tables/t/delete?dry_run=true", body)
    need(status == 200, f"the dry run got {status} {reply}")
    return reply["dropped_summaries"]


def listed_keys(c):
    rows = c.rows("SELECT definition FROM sys.tuning WHERE kind = 'summary'")
    return sorted(json.loads(definition)["by"] for definition, in rows)


def summaries(*columns):
    return [{"by": [column], "aggregates": ["COUNT(*)"]} for column in columns]


def main():
    with Cluster(*QUICK) as c:
        columns = {"user_id": "long", "region": "string", "area": "string"}
        table = c.create("t", columns, keep={"raw": "5d"}, summaries=summaries("region", "area"))
        c.load("t", [{"__time": TODAY - 9 * DAY, "user_id": 7, "region": "Bonn", "area": "NRW"}])
        rolled_up(c)
        need(lost_summaries(c, "region") == ["summary by (region)"], "the control, before any rename, names another summary")
        need(listed_keys(c) == [["area"], ["region"]], "the control, before any rename, lists other summaries")
        table["columns"][2].update(name="city", was="region")
        update(c, table, summaries=summaries("city", "area"))
        table["columns"][3].update(name="region", was="area")
        update(c, table, summaries=summaries("city", "region"))
        lost = lost_summaries(c, "city")
        promised(lost == ["summary by (city)"], f"the summary by city would go for good, but the dry run names {lost}")
        promised(listed_keys(c) == [["city"], ["region"]], f"sys.tuning has summaries by {listed_keys(c)}, for city and region")


run(main)
