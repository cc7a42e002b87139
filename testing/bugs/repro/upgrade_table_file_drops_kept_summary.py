"""After the finish, the owner applies the unchanged table file again. A view of 0.4.1 then fails for good, once another day is rolled up.

Promise: CHANGELOG.md: views keep their meaning, and `RETURNING VARCHAR` reads days that were rolled up with a `MAX` of a JSON_VALUE.
Cause: the finish adds the former summary to the table file as `KEPT_...`, and an update without it drops it with no question. Earlier days
then have only the greatest text and later ones only the greatest number, so no query reads both.
Right: the update is refused until it is confirmed, or the view keeps its answer.
Needs: scripts/released-binary.
"""
import json

from _life import QUICK, TODAY, rolled_up
from _sql import control, right
from _upgrade import V0_4_1, OldCluster
from harness import DAY, run

GREATEST = "MAX(JSON_VALUE(j, '$.day'))"


def main():
    with OldCluster(V0_4_1, *QUICK, "--servers", "1", "--ingesters", "1") as c:
        def roll_up(age, day):
            c.load("t", [{"__time": TODAY - age * DAY, "j": {"day": day}}], "--holds", "events")
            rolled_up(c)

        table = c.create("t", {"j": "json"}, summaries=[{"by": [], "aggregates": [GREATEST]}], keep={"raw": "10d"})
        c.rows(f"CREATE VIEW v AS SELECT {GREATEST} AS x FROM t")
        roll_up(30, "2024-01-01")
        c.upgrade()
        roll_up(25, "2024-01-02")
        control(c, "SELECT x FROM v", [["2024-01-02"]])
        c.cli("table", "update", "-", stdin=json.dumps(table), check=False)
        roll_up(20, "2024-01-03")
        right(c, "SELECT x FROM v", [["2024-01-03"]])


run(main)
