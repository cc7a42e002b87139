#!/usr/bin/env python3
"""A `WITH` query that numbers unnested rows by `ROW_NUMBER() OVER ()` gives each use other numbers, so a join on them pairs strangers.

Promise: SQ1 (docs/reference/sql.md): a `WITH` query is one relation, however often it is used.
Cause: `has_given_order` in crates/sql/src/optimizer/ties.rs takes every `Unnest` for ordered. That holds for the elements of one list,
but not for the table's rows below it, whose order differs between copies that read other columns.
Right: a number means the same row in each use, as it does without `UNNEST`, or the query is refused.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import START, control, right_or_refused
from harness import DAY, Cluster, run


def strangers(rows):
    numbered = f"SELECT id, d, ROW_NUMBER() OVER () AS r FROM {rows}"
    return f"WITH w AS ({numbered}) SELECT COUNT(a.d) FROM w a JOIN w b ON a.r = b.r AND a.id <> b.id"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "g": "long", "k": "long", "d": "double"})
        c.load("t", [{"__time": START + n % 12 * 31 * DAY, "id": n, "g": n % 5, "k": n % 7, "d": n * 7919 % 5003 / 4} for n in range(5000)])
        control(c, strangers("t"), [[0]])
        for least in range(3):
            right_or_refused(c, strangers(f"t, UNNEST(ARRAY[g, k]) u(x) WHERE id >= {least}"), [[0]])


run(main)
