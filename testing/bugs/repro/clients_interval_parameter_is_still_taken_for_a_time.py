"""An untyped parameter that is added to a time is still not taken for an interval.

Promise: as in drivers_parameter_of_a_function_is_taken_for_text, a parameter gets the type of its place.
Cause: probably the planner gives it the other operand's type, and fails before crates/sql/src/typing/parameters.rs sees the sum.
Right: the answer that `$1::interval` gives.
"""
import datetime

from _drivers_kit import ONE_OF_EACH, by_asyncpg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"x": "double"})
        hours = datetime.timedelta(hours=2)
        need(by_asyncpg("SELECT COUNT(*) FROM t WHERE __time + $1::interval > NOW()", hours) == [(0,)], "the control with a cast failed")
        for condition in ["__time + $1 > NOW()", "__time < NOW() + $1"]:
            got = by_asyncpg(f"SELECT COUNT(*) FROM t WHERE {condition}", hours)
            promised(got == [(0,)], f"{condition} gave: {got}")


run(main)
