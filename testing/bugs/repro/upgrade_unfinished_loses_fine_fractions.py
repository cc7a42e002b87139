#!/usr/bin/env python3
"""Until an upgrade is finished, a scan compares a string with a long through a double: '1.0000000000000000001' = 1.

Promise: as in sql_long_fraction_in_a_string.py, a string compares with a long as the number that it spells.
Cause: crates/sql/src/pushdown/translate.rs gives scans the released functions while a node may lack those that keep all digits.
Right: one row before `baton upgrade finish` too. Needs $OLD_BATON.
"""
from _upgrade import *


def main():
    with OldCluster(*QUICK) as c:
        c.create("t", {"s": "string"})
        c.load("t", [{"__time": 0, "s": s} for s in ["1", "1.0000000000000000001"]])
        query = "SELECT s FROM t WHERE s = 1"
        c.upgrade(finish=False)
        during = c.rows(query)
        c.finish()
        need(until(lambda: c.rows(query) == [["1"]]), "the answer is wrong after the upgrade too")
        promised(during == [["1"]], f"before the upgrade was finished, s = 1 held for {during}")


run(main)
