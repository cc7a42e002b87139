#!/usr/bin/env python3
"""APPROX_COUNT_DISTINCT of a CASE, COALESCE or NULLIF over a summary's key fails with an internal error, if the key is all null in one segment.

The summary must aggregate that key too. Promise: A8 (summaries never change an answer). 0.4.0 answers.
Cause: `Forgotten::unwrap` (crates/scan/src/summary/forget.rs) takes any CASE that ends in a column with a stored state for the one that
`blank_columns` makes. A key of only nulls is left out of its section, so `stored_in` does not know it for a key.
Right: the answers of the control, which has no summary.
"""
from _life import DAY, QUICK, TODAY, rolled_up
from harness import Cluster, need, promised, run

VALUES = "CASE WHEN site = 'a' THEN 'own' ELSE referrer END", "NULLIF(referrer, '')", "COALESCE(site, referrer)"


def main():
    with Cluster(*QUICK, "--servers", "1", "--ingesters", "1") as c:
        columns = {"site": "string", "referrer": "string"}
        summary = {"by": ["site", "referrer"], "aggregates": ["COUNT(*)", "APPROX_COUNT_DISTINCT(referrer)"]}
        c.create("control", columns, replicas=1)
        c.create("t", columns, replicas=1, keep={"raw": "1d"}, summaries=[summary])
        for table in ["control", "t"]:
            c.load(table, [{"__time": TODAY - 5 * DAY + i, "site": "ab"[i % 2]} for i in range(2000)])
        rolled_up(c, "t")
        for value in VALUES:
            expected = c.rows(f"SELECT APPROX_COUNT_DISTINCT({value}) FROM control")
            status, reply = c.sql(f"SELECT APPROX_COUNT_DISTINCT({value}) FROM t")
            need(status == 200 or reply["code"] != "rows_gone", f"the summary does not answer {value}")
            promised(status == 200 and reply["rows"] == expected, f"{value} should count {expected}, but got {status} {reply}")


run(main)
