"""Over `TABLE(APPEND(...))`, `UNPIVOT` or `PIVOT` without an alias, `HAVING` expands an alias twice, and silently keeps the wrong groups.

It is joins_having_expands_an_alias_twice without any subquery, so a name for subqueries alone does not mend it.
Promise: SQ4 (docs/reference/sql.md): in `HAVING`, an alias takes precedence over a column of the same name.
Cause: the plans of crates/sql/src/rewrite/relations.rs have columns without a table's name. `resolve_aliases_in_having` in clauses.rs
replaces the alias, and DataFusion then takes such a column inside it for the alias again.
Right: the answer is the same with and without an alias for the relation.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from harness import Cluster, run

RELATIONS = [
    ("TABLE(APPEND('sales', 'sales'))", "cents"),
    ("sales UNPIVOT (amount FOR kind IN (cents))", "amount"),
    ("sales PIVOT (SUM(cents) FOR shop IN ('north' AS north))", "north"),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("sales", {"shop": "string", "cents": "long"})
        c.load("sales", [{"__time": f"2026-01-0{n}", "shop": "north", "cents": 100 * n} for n in [1, 2, 3]])
        for relation, column in RELATIONS:
            for check, alias in [(control, "AS s"), (right, "")]:
                check(c, f"SELECT {column} / 100 AS {column} FROM {relation} {alias} GROUP BY 1 HAVING {column} > 1", [[2], [3]])


run(main)
