"""The uses of a `WITH` query disagree about `ROW_NUMBER() OVER (PARTITION BY tag)`, and about `ARRAY_AGG(id)` by `tag`, where `tag` is unnested.

Promise: docs/reference/sql.md: "All uses of a `WITH` query or a view choose the same among rows that tie."
Cause: `has_given_order` in crates/sql/src/optimizer/ties.rs takes an `Unnest` for ordered if the window has any partition, and for every
aggregate. But a partition or a group by the element holds many rows' lists, whose order differs between copies that read other columns.
Right: each use has the same rows, as it has without `UNNEST`, or the query is refused.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import START, control, right_or_refused
from harness import DAY, Cluster, run


def disagreements(rows):
    numbered = f"SELECT id, d, tag, ROW_NUMBER() OVER (PARTITION BY tag) AS r FROM {rows}"
    yield f"WITH w AS ({numbered}) SELECT COUNT(a.d) FROM w a JOIN w b ON a.tag = b.tag AND a.r = b.r AND a.id <> b.id"
    listed = f"SELECT tag, ARRAY_AGG(id) AS ids, MAX(d) AS d FROM {rows} GROUP BY tag"
    yield f"WITH w AS ({listed}) SELECT COUNT(a.d) FROM w a JOIN w b ON a.tag = b.tag AND a.ids <> b.ids"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "g": "long", "k": "long", "d": "double"})
        c.load("t", [{"__time": START + n % 12 * 31 * DAY, "id": n, "g": n % 5, "k": n % 7, "d": n * 7919 % 5003 / 4} for n in range(5000)])
        for query in disagreements("(SELECT id, d, g AS tag FROM t) x"):
            control(c, query, [[0]])
        for least in range(6):
            for query in disagreements(f"t, UNNEST(ARRAY[g, k]) u(tag) WHERE id >= {least}"):
                right_or_refused(c, query, [[0]])


run(main)
