"""After an upgrade from 0.4.0, yesterday's `SUM(COALESCE(JSON_VALUE(j, '$.ms'), 0) / 1000)` is 0.9 or 0, by whether the query also covers a rolled-up day.

So it is for days that were loaded and rolled up after the finish. Nothing marks the answer.
Promise: CA2, summaries never change an answer.
Cause: `is_json_factor` in crates/sql/src/typing/strings.rs goes by `corrects_unusual_values`, though it changes the result for most values.
Right: a day has one answer, whatever else the query covers. `rows_gone` will do.
Needs: scripts/released-binary.
"""
from _life import QUICK, TODAY, iso, rolled_up
from _upgrade import V0_4, OldCluster
from harness import DAY, need, promised, run

SECONDS = "SUM(COALESCE(JSON_VALUE(j, '$.ms'), 0) / 1000)"


def main():
    with OldCluster(V0_4, *QUICK) as c:
        def load(age):
            c.load("t", [{"__time": TODAY - age * DAY, "j": {"ms": 900}}], "--holds", "events")

        def of_day(age, since):
            where = f"__time >= '{iso(TODAY - since * DAY)}'"
            status, reply = c.sql(f"SELECT TIME_FLOOR(__time, 'P1D'), {SECONDS} FROM t WHERE {where} GROUP BY 1", cache=False)
            return dict(reply["rows"])[iso(TODAY - age * DAY)] if status == 200 else reply["code"]

        c.create("t", {"j": "json"}, summaries=[{"by": [], "aggregates": [SECONDS]}], keep={"raw": "10d"})
        load(30)
        rolled_up(c)
        c.upgrade()
        load(20)
        rolled_up(c)
        load(1)
        for age in 1, 20:
            need(of_day(age, since=25) == 0.9, f"without 0.4.0's day, the answer is {of_day(age, since=25)}")
            got = of_day(age, since=40)
            promised(got in (0.9, "rows_gone"), f"900 ms that were loaded after the finish, {age} days old, give {got} seconds, not 0.9")


run(main)
