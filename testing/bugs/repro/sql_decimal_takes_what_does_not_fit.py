"""A cast to `DECIMAL(10, 2)` rounds to its scale but ignores its precision, so `TRY_CAST` lets a number of twelve digits through.

Promise: SQ9 (docs/reference/sql.md): "`CAST` fails on a value that does not fit, and `TRY_CAST` gives null."
Cause: crates/sql/src/rewrite/casts.rs makes only a rounding of a decimal's sizes.
Right: null and an error, as in DuckDB and PostgreSQL. On Druid's route sizes have no effect, which stays so.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"amount": "string"})
        c.load("t", [{"__time": "2026-01-01", "amount": it} for it in ["12.504", "n/a", "999999999999"]])
        total = "SELECT SUM(TRY_CAST(amount AS DECIMAL(10, 2))) FROM t"
        control(c, f"{total} WHERE LENGTH(amount) < 10", [[12.5]])
        right_or_refused(c, total, [[12.5]])
        status, reply = c.sql("SELECT CAST(999999999999 AS DECIMAL(10, 2))")
        promised(status == 400, f"a cast of twelve digits to DECIMAL(10, 2) gave {reply.get('rows')}")


run(main)
