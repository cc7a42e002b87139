"""A row that is queried, corrected in pandas, saved as Parquet and loaded keeps its wrong value, though the load is confirmed.

So does one from a CSV that Python wrote, with `.123000`. The same correction counts as an `INSERT`, or from a CSV with three digits.
Promise: docs/guides/changing-rows.md: "a row can be corrected under the version that a query gave". 0.4.0 corrects all of these.
Cause: `Input::nanos` in crates/decode/src/cell.rs takes a loaded time with finer digits of 0 as exact, so the stored row outranks it.
Right: every row is corrected.
"""
import pandas
from _drivers_kit import ONE_OF_EACH, session
from _keys_kit import create, has_saved
from _sql import control, right
from harness import Cluster, need, run


def main():
    with Cluster(*ONE_OF_EACH) as c, session() as it:
        columns = {"id": "long", "v": "timestamp", "state": "string"}
        create(c, "t", columns, key=["id"], version="v", replicas=1, source={"partitions": 1})
        c.append("t", [{"id": id, "v": "2026-01-01 10:00:00.123456", "state": "wrong"} for id in range(3)])
        need(has_saved(c, "t", 3), "the rows were not saved")
        rows = it.execute("SELECT id, v, 'corrected' FROM t ORDER BY id").fetchall()
        pandas.DataFrame(rows[:1], columns=list(columns)).to_csv(f"{c.dir}/0.csv", index=False)
        pandas.DataFrame(rows[1:2], columns=list(columns)).to_parquet(f"{c.dir}/1.parquet")
        c.file("2.csv", f"id,v,state\n{','.join(map(str, rows[2]))}\n")
        for id, name in enumerate(["0.csv", "1.parquet", "2.csv"]):
            c.cli("load", "t", f"{c.dir}/{name}", "--holds", "events")
            (right if id else control)(c, f"SELECT state, '{name}' FROM t WHERE id = {id}", [["corrected", name]])


run(main)
