#!/usr/bin/env python3
"""0.3.0's summary of `IN ('1', '2')` no longer answers for one of these JSON numbers, also after the upgrade is finished.

Promise: docs/development/formats.md, "Another expression for the same SQL": rolled-up days stay readable.
Cause: crates/sql/src/earlier.rs translates the whole condition alone. `= '1'` now lists `1.0` too, which the stored list lacks.
Right: the answer of 0.3.0. No row here has a double.
"""
from _upgrade import *

Q = "JSON_QUERY(j, '$.a')"
WHOLE = f"{Q} IN ('1', '2', '\"x\"')"
total = lambda where: f"SELECT SUM(n) FROM t WHERE {where}"


def main():
    with OldCluster(V0_3, *QUICK) as c:
        c.create("t", {"j": "json", "n": "long"}, keep={"raw": "30d"}, summaries=[{"by": [Q], "aggregates": ["SUM(n)"], "where": WHOLE}])
        c.load("t", [{"__time": TODAY - 99 * DAY, "j": {"a": a}, "n": 1 << i} for i, a in enumerate([1, 2, "x", 3])])
        need(until(lambda: c.sql("SELECT n FROM t")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
        need(c.rows(total(f"{Q} = '2'")) == [[2]], "the earlier release does not answer")
        c.upgrade()
        need(until(lambda: c.sql(total(WHOLE))[1].get("rows") == [[7]]), "the whole condition is not answered")
        need(c.rows(total(f"{Q} = '\"x\"'")) == [[4]], "a string is not answered")
        reply = c.sql(total(f"{Q} = '2'"))[1]
        promised(reply.get("rows") == [[2]], f"after the upgrade, the total of 2 got {reply.get('rows', reply.get('code'))}")
        reply = c.sql(total(f"{Q} IN ('1', '\"x\"')"))[1]
        promised(reply.get("rows") == [[5]], f"the total of 1 and x got {reply.get('rows', reply.get('code'))}")
        for lacked in [f"{Q} = '2.0'", f"{Q} IN ('2', '2.0')", f"{Q} IN ('2', '3')", f"{Q} <> '2'", f"TO_JSON_STRING({Q}) IN ('2', '2.0')"]:
            reply = c.sql(total(lacked))[1]
            promised(reply.get("code") == "rows_gone", f"the summary answered {lacked} with {reply.get('rows', reply)}")


run(main)
