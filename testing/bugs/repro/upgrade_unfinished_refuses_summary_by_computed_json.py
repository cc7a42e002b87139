#!/usr/bin/env python3
"""Until an upgrade is finished, 0.3.0's summary does not answer its own text if a key is computed JSON, or if it has `IS DISTINCT FROM`.

Promise: docs/development/formats.md, "Another expression for the same SQL": rolled-up days stay readable.
Cause: crates/sql/src/nested/equality.rs groups by the key of a value and carries its text. While nodes lack the key, the scan then
asks for the column and not for the summary's expression.
Right: the answers of 0.3.0. No number here has two spellings.
"""
from _upgrade import *

KEYS = ["JSON_QUERY_ARRAY(j, '$.a')", "JSON_OBJECT('n': n)", "PARSE_JSON(s)", "TRY_PARSE_JSON(s)", "JSON_MERGE(j, JSON_OBJECT('n': n))", "JSON_QUERY(j, p)"]
WHERE = "JSON_QUERY(j, '$.a') IS DISTINCT FROM '1'"
QUERIES = [f"SELECT {key}, SUM(n) FROM t GROUP BY 1 ORDER BY 2" for key in KEYS] + [f"SELECT MAX(n) FROM t WHERE {WHERE}"]
QUERIES += [f"SELECT COUNT(DISTINCT {key}) FROM t" for key in KEYS[:3]]


def main():
    with OldCluster(V0_3, *QUICK) as c:
        summaries = [{"by": [key], "aggregates": ["SUM(n)"]} for key in KEYS] + [{"aggregates": ["MAX(n)"], "where": WHERE}]
        c.create("t", {"j": "json", "s": "string", "p": "string", "n": "long"}, keep={"raw": "30d"}, summaries=summaries)
        c.load("t", [{"__time": TODAY - 99 * DAY, "j": {"a": [a]}, "s": f'"{a}"', "p": "$.a", "n": n} for n, a in enumerate("xy")])
        need(until(lambda: c.sql("SELECT n FROM t")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
        before = [c.rows(query) for query in QUERIES]
        c.upgrade(finish=False)
        during = [c.sql(query)[1] for query in QUERIES]
        c.finish()
        need(until(lambda: [c.sql(query)[1].get("rows") for query in QUERIES] == before), "they are not answered after the upgrade either")
        for query, right, reply in zip(QUERIES, before, during):
            promised(reply.get("rows") == right, f"before the upgrade was finished, {query} got {reply.get('rows', reply.get('code'))}")


run(main)
