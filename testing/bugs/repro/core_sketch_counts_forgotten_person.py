"""After `--forget` has been confirmed, APPROX_COUNT_DISTINCT over rolled-up days goes on counting the person until a job rewrites the leaf.

That is 5 s to 5 minutes later, and an hour later (`--rollback-window`) if another day of the leaf has just been replaced.
Promise: R8 (rolled-up rows count on "with nulls in those columns, from the commit"), RT11 (a sketch of up to 512 values loses them), and
CA2 (which summary serves a query never changes its answer).
Cause: only the job calls `forget_distinct_values` (crates/server/src/summarise.rs). A query goes through `blank_columns`
(crates/scan/src/summary/forget.rs), which blanks keys and leaves sketches as they are.
Right: 9 people from the commit on, as in the control, whose summary has the person as a key.
"""
from _life import DAY, QUICK, TODAY, between, delete, rolled_up, settled
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*QUICK) as c:
        sketch = {"by": ["k"], "aggregates": ["APPROX_COUNT_DISTINCT(u)"]}
        day = TODAY - 5 * DAY
        for table, summary in {"control": {"by": ["k", "u"], "aggregates": ["COUNT(*)"]}, "plain": sketch, "replaced": sketch}.items():
            c.create(table, {"k": "string", "u": "long"}, keep={"raw": "1d"}, summaries=[summary])
            c.load(table, [{"__time": day + i % 1000 + i // 1000 * DAY, "k": "a", "u": i % 10} for i in range(2000)])
            rolled_up(c, table)
        c.load("replaced", [{"__time": day + DAY, "k": "a", "u": 1}], "--replace", between(day + DAY, day + 2 * DAY))

        def people(table):
            return c.rows(f"SELECT APPROX_COUNT_DISTINCT(u) FROM {table}", cache=False)[0][0]

        def forget(table):
            need(people(table) == 10, "ten people were loaded")
            need(delete(c, table, where="u = 7", forget=["u"])[0] == 200, "the deletion was refused")
            return people(table)

        need(forget("control") == 9, "the control still counts the person")
        forget("replaced")
        got = forget("plain")
        promised(got == 9, f"after the person was forgotten, the sketch counts {got} people of 9")
        need(settled(c, "plain") and people("plain") == 9, "the rewrite did not take the person out")
        promised(until(lambda: people("replaced") == 9, 15), "beside a replaced day, the person still counts 20 s later")


run(main)
