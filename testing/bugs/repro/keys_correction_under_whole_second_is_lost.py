"""An `INSERT` that corrects a row under the version that a query gave is confirmed and has no effect, if that text lacks three digits.

The PostgreSQL port writes 10:00:00.000 as `10:00:00+00`, and Python writes 10:00:00.123 as `10:00:00.123000`.
Promise: docs/guides/changing-rows.md: "a row can be corrected under the version that a query gave". 0.4.0 corrects all of these.
Cause: `Mapping::apply` in crates/api/src/statements/columns.rs stores 0 nanoseconds for any text without exactly three digits, so it is not rounded.
Right: every row is corrected.
"""
from _drivers_kit import ONE_OF_EACH, session
from _keys_kit import create, has_saved
from _sql import control, right
from harness import Cluster, need, run

VERSIONS = ["10:00:00.123400", "10:00:00.000400", "10:00:00.123400"]


def main():
    with Cluster(*ONE_OF_EACH) as c, session() as it:
        create(c, "t", {"id": "long", "v": "timestamp", "state": "string"}, key=["id"], version="v", replicas=1, source={"partitions": 1})
        c.append("t", [{"id": id, "v": f"2026-01-01 {v}", "state": "wrong"} for id, v in enumerate(VERSIONS)])
        need(has_saved(c, "t", len(VERSIONS)), "the rows were not saved")
        as_sent = it.pgconn.exec_(b"SELECT v FROM t ORDER BY id")
        texts = [as_sent.get_value(row, 0).decode() for row in range(2)]
        texts.append(str(it.execute("SELECT v FROM t WHERE id = 2").fetchone()[0]))
        for id, text in enumerate(texts):
            it.execute(f"INSERT INTO t (id, v, state) VALUES ({id}, '{text}', 'corrected')")
            (right if id else control)(c, f"SELECT state, '{text}' FROM t WHERE id = {id}", [["corrected", text]])


run(main)
