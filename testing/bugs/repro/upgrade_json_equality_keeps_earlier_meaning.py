#!/usr/bin/env python3
"""JSON is now compared by value. What 0.3.0 has stored by the text must stay readable, and keep its rows.

Promise: docs/development/formats.md. Stored deletions and summaries keep their meaning.
Right: the answers below, before and after `baton upgrade finish`.
"""
from _upgrade import *

Q = "JSON_QUERY(j, '$.a')"
ANSWERS = {
    f"COUNT(*) FROM kept WHERE {Q} = '1'": [1],  # The deletion of `1` has left `1.0`.
    "COUNT(DISTINCT j) FROM kept": [3],
    f"SUM(n) FROM t GROUP BY {Q} ORDER BY 1": [3, 12, 16],
    f"SUM(n) FROM t WHERE {Q} = '2'": [12],
    f"COUNT(DISTINCT {Q}) FROM t": [3],
    f"MAX(n) FROM t WHERE {Q} = '\"x\"'": [16],
}


def main():
    with OldCluster(V0_3, *QUICK) as c:
        summaries = [{"by": [Q], "aggregates": ["SUM(n)"]}, {"aggregates": ["APPROX_COUNT_DISTINCT(j)"]}]
        summaries += [{"aggregates": [total], "where": f"{Q} = '{a}'"} for total, a in [("MAX(n)", '"x"'), ("MIN(n)", 2)]]
        c.create("t", {"j": "json", "n": "long"}, keep={"raw": "30d"}, summaries=summaries)
        c.create("kept", {"j": "json", "n": "long"})
        for table in ("t", "kept"):
            c.load(table, [{"__time": TODAY - 99 * DAY, "j": {"a": a}, "n": 1 << i} for i, a in enumerate([1, 1.0, 2.0, 2, "x"])])
        c.cli("table", "delete", "kept", "--where", f"{Q} = '1'", "--yes")
        need(until(lambda: c.sql("SELECT n FROM t")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
        c.upgrade(finish=False)
        for when in ("during", "after"):
            for query, right in ANSWERS.items():
                reply = c.sql("SELECT " + query)[1]
                promised(reply.get("rows") == [[it] for it in right], f"{when} the upgrade, {query} gave {reply.get('rows', reply)}")
            reply = c.sql(f"SELECT MIN(n) FROM t WHERE {Q} = '2.0'")[1]
            promised(reply.get("code") == "rows_gone", f"the summary of 2 answered for 2.0 with {reply}")
            if when == "during":
                c.finish()
                time.sleep(2)


run(main)
