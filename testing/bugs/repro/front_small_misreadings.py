#!/usr/bin/env python3
"""Small wrong answers of the clients' routes: a native `having` compares numbers as text, and PostgreSQL's route rewrites `$$` strings.

Promise: README, never silently wrong; docs/reference/sql.md: "A literal may also be written `$$like this$$`"; docs/reference/compatibility.md:
transactions limit the life of `SET LOCAL`.
Causes, under crates/api/src/:
- native/filter.rs, `Filter::sql`: `greaterThan`, `lessThan` and `equalTo` are numeric, but on a dimension, which is a string by default,
  `compare` writes the number as a string. So 10 is not greater than 9.
- the same file: `selector` takes "1" for true, but `bound` compares it with the text "false", which is greater, and `literal` knows no 1.0.
- postgres/tokens.rs, `Tokens::next`, knows no dollar quotes, so `arguments::expand` rewrites `= ANY(...)` inside one.
- postgres/commands.rs, `WITHOUT_EFFECT`: `ROLLBACK TRANSACTION TO SAVEPOINT` and `ROLLBACK WORK TO` end the whole transaction, so the zone of
  a `SET LOCAL` from before the savepoint is lost.
Right: the answers of the controls, or refusals. It needs psycopg.
"""
from harness import *


def main():
    import psycopg

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--pg-port", "5432") as c:
        c.create("t", {"n": "long", "b": "boolean"})
        c.load("t", [{"__time": "2024-03-01T20:00:00Z", "n": 10, "b": True}, {"__time": "2024-03-01T10:00:00Z", "n": 8, "b": False}])

        def groups(type="STRING", **fields):
            dimensions = [{"dimension": "n", "outputType": type}]
            status, reply = c.call("/druid/v2", {"queryType": "groupBy", "dataSource": "t", "intervals": ["2024/2025"], "dimensions": dimensions, **fields})
            return [int(it["event"]["n"]) for it in reply] if status == 200 else None

        def last(*statements):
            with psycopg.connect("host=127.0.0.1 user=anyone dbname=druid", autocommit=True) as connection:
                try:
                    return [connection.execute(it) for it in statements][-1].fetchone()[0]
                except psycopg.Error:
                    return None

        def compare(what, right, control, given):
            need(control == right, f"the control of {what} gave {control}")
            promised(given in (None, right), f"{what} gave {given!r}, not {right!r}")

        having = {"type": "greaterThan", "aggregation": "n", "value": 9}
        compare("having n greaterThan 9", [10], groups("LONG", having=having), groups(having=having))
        selected = groups(filter={"type": "selector", "dimension": "b", "value": "1"})
        compare("a bound of a boolean from 1", [10], selected, groups(filter={"type": "bound", "dimension": "b", "lower": "1"}))
        compare("a boolean that equals 1.0", [10], selected, groups(filter={"type": "equals", "column": "b", "matchValueType": "DOUBLE", "matchValue": 1.0}))
        text = "a = ANY(ARRAY[1])"
        compare("a string in $$", text, last(f"SELECT '{text}'"), last(f"SELECT $${text}$$"))
        before, count = ["BEGIN", "SET LOCAL TIME ZONE 'Asia/Tokyo'", "SAVEPOINT a"], "SELECT COUNT(*) FROM t WHERE __time >= '2024-03-02'"
        compare("a count after ROLLBACK WORK TO", 1, last(*before, "ROLLBACK TO SAVEPOINT a", count), last(*before, "ROLLBACK WORK TO SAVEPOINT a", count))


run(main)
