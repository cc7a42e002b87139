#!/usr/bin/env python3
"""A query for the JSON number 1.0 is answered from 0.3.0's summary of the number 1, which lacks the very rows that it names.

Promise: README, never silently wrong. The rule of crates/sql/src/earlier.rs: only a summary's own text has its earlier meaning.
Cause: crates/sql/src/earlier.rs. Both spellings now compile to one key, and `lacked` tells them apart only in a list of spellings. There is
none for a constant with more than 16 spellings, or for an element that is looked for in an array.
Right: the answer of the raw rows, or `rows_gone`.
"""
from _upgrade import *

INTEGERS, DOUBLES = [1, 2, 3, 4, 5], [1.0, 2.0, 3.0, 4.0, 5.0]
equals = lambda value: f"j = '{value}'"
holds = lambda value: f"ARRAY_CONTAINS(JSON_QUERY_ARRAY(j, '$'), {value})"
CASES = [  # The query, the summary's own condition, and the other spelling.
    ("SELECT SUM(n) FROM {} WHERE {}", equals(INTEGERS), equals(DOUBLES)),
    ("SELECT {1}, SUM(n) FROM {0} GROUP BY 1 ORDER BY 1", holds("PARSE_JSON('1')"), holds("PARSE_JSON('1.0')")),
    ("SELECT MAX(n) FILTER (WHERE {1}) FROM {0}", equals(INTEGERS), f"j IN ('{INTEGERS}', '{DOUBLES}')"),
    ("SELECT {1}, SUM(n) FROM {0} GROUP BY 1 ORDER BY 1", holds("2"), holds("2.0")),
]


def main():
    with OldCluster(V0_3, *QUICK) as c:
        summaries = [{"aggregates": ["SUM(n)"], "where": CASES[0][1]}, {"by": [CASES[1][1]], "aggregates": ["SUM(n)"]}]
        summaries += [{"aggregates": [f"MAX(n) FILTER (WHERE {CASES[2][1]})"]}, {"by": [CASES[3][1]], "aggregates": ["SUM(n)"]}]
        c.create("t", {"j": "json", "n": "long"}, keep={"raw": "30d"}, summaries=summaries)
        c.create("raw", {"j": "json", "n": "long"})
        for table in ("t", "raw"):
            c.load(table, [{"__time": TODAY - 99 * DAY, "j": j, "n": n} for j, n in [(INTEGERS, 1), (DOUBLES, 10)]])
        need(until(lambda: c.sql("SELECT n FROM t")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
        before = [c.rows(query.format("t", own)) for query, own, _ in CASES]
        c.upgrade()
        for (query, own, other), earlier in zip(CASES, before):
            need(until(lambda: c.sql(query.format("t", own))[1].get("rows") == earlier), "the summary's own text lost its answer")
            right, reply = c.rows(query.format("raw", other)), c.sql(query.format("t", other))[1]
            promised(reply.get("code") == "rows_gone" or reply.get("rows") == right, f"{query.format('t', other)} gave {reply.get('rows', reply)}, not {right}")


run(main)
