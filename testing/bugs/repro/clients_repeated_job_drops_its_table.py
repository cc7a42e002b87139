"""A job of `DROP TABLE IF EXISTS` and `CREATE TABLE AS` that is run again with the same two keys gets four 200s, and leaves no table.

It has the cause of core_late_copy_of_drop_takes_new_table, but needs no fault.
Promise: RQ3 (docs/reference/api.md): a change that is repeated with its `Idempotency-Key` takes effect once, and gets the same reply.
Cause: `nothing_done` in crates/api/src/statements/mod.rs commits no receipt. So the repeated drop runs, and the repeated creation does not.
Right: the second run changes nothing.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run


def has_table_after_two_runs(c, name):
    for _ in range(2):
        for step, statement in enumerate([f"DROP TABLE IF EXISTS {name}", f"CREATE TABLE {name} AS SELECT 1 AS n"]):
            status, reply = c.call("/v1/sql", {"query": statement}, headers={"Idempotency-Key": f"nightly-job-{name}-{step}"})
            need(status == 200, f"{statement} got {status} {reply}")
    return c.sql(f"SELECT n FROM {name}")[1].get("rows") == [[1]]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.rows("CREATE TABLE existing AS SELECT 0 AS n")
        need(has_table_after_two_runs(c, "existing"), "the job cannot be repeated even if its first drop finds a table")
        promised(has_table_after_two_runs(c, "fresh"), "all four statements got a 200, and the table is gone")


run(main)
