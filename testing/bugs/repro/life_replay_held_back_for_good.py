#!/usr/bin/env python3
"""One deletion, followed by a widening of its column or by 1,000 more deletions, keeps a replay from storing any rejected event.

Promise: docs/guides/changing-tables.md, "Find out why, fix the table, and replay them". Widening an id to a string is such a fix.
Cause: a deletion that could not be applied exactly held back all events of its interval (catalog/src/removal.rs), until they expired.
Right: the events that the deletion cannot have covered are stored, and no others.
"""
from _life import *


def main():
    with Cluster(*QUICK) as c:
        def check(name, rejected, conditions, widened, expected):
            table = c.create(name, {"u": "long", "v": "long"})
            c.append(name, [{"__time": TODAY - DAY, "u": u, "v": v} for u, v in rejected])
            need(until(lambda: status(c, name)["replayable"] == len(rejected)), "the events were not rejected and kept")
            for condition in conditions:
                need(until(lambda: delete(c, name, where=condition)[0] == 200, 120), "a deletion was refused")
            for column in table["columns"]:
                column["type"] = widened.get(column["name"], column["type"])
            update(c, table)
            c.cli("table", "replay", name)
            rows = c.rows(f"SELECT u, v FROM {name} ORDER BY 1, 2")
            promised(rows == expected, f"{name}: the replay stored {rows}, not {expected}")

        ids = [("abc", 1), (7, 0.5), ("7", 0.5), (7.0, 0.5), ("007", 0.5), (" 7", 0.5), (8, 0.5)]
        check("ids", ids, ["u = 7"], {"u": "string", "v": "double"}, [["8", 0.5], ["abc", 1]])
        check("ranges", [(1, 2.5), (1, 100.5), (1, 200.5), (2, 200.5)], ["u = 1 AND v > 100"], {"v": "double"}, [[1, 2.5], [2, 200.5]])
        check("negated", [(1, 2.5)], ["v <> 2"], {"v": "double"}, [])
        check("many", [(0, 0.5), (1009, 0.5), (5000, 0.5)], [f"u = {u}" for u in range(1010)], {"v": "double"}, [[5000, 0.5]])


run(main)
