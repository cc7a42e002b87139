#!/usr/bin/env python3
"""Once a column is widened, deletions refuse `JSON_VALUE`, `LOWER` and their like of it, as if those could fail.

Promise: ER2 and SQ18 (docs/reference/sql.md, "Functions that cannot fail"): a stored condition may call these of a column.
docs/guides/changing-tables.md lists what a widened column cannot do, and this is not there.
Cause: a widened column is read as a `CASE` of its stored columns (`DeclaredColumn::value` in crates/types/src/shaping/evolution.rs),
and these calls count as unable to fail only if their argument is one stored column.
Right: the condition is accepted, as for a column that always had the type.
"""
from _life import update
from harness import Cluster, need, now_ms, promised, run

CASES = [("string[]", "json", ["ann"], "JSON_VALUE(who, '$[0]') = 'ann'"), ("long", "string", 7, "LOWER(who) = '7'")]
CASES += [("double", "string", 7.5, "SPLIT_PART(who, '.', 1) = '7'"), ("string[]", "json", ["ann"] * 100_000, "JSON_VALUE(who, '$[0]') = 'ann'")]


def erases(c, name, kinds, value, condition):
    table = c.create(name, {"who": kinds[0]})
    c.load(name, [{"__time": now_ms(), "who": value}])
    table["columns"][1]["type"] = kinds[1]
    update(c, table)
    status, _ = c.call(f"/v1/tables/{name}/delete", {"where": condition})
    return status == 200 and c.rows(f"SELECT COUNT(*) FROM {name}") == [[0]]


def main():
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        for number, (narrow, wide, value, condition) in enumerate(CASES):
            need(erases(c, f"always_{number}", (wide, wide), value, condition), f"the control refused {condition}")
            erased = erases(c, f"widened_{number}", (narrow, wide), value, condition)
            promised(erased, f"after a widening from {narrow} to {wide}, no row can be deleted by {condition}")


run(main)
