"""Names that hide each other: aliases like columns, relations without aliases, positions, and WITH queries that are used twice.

Baton gets the same three names at every level. DuckDB gets a name of its own for each relation and column, so its answer does not
depend on its rules for names.
"""

import dataclasses
import itertools
import random

from .harness import Checker, Query, both, plain

SETTINGS = "--threads 2"
NAMES = ["a", "b", "c"]
VALUES = ["{0}", "-{0}", "{0} / 2", "ABS({0} - 2)", "{0} - {1}", "COALESCE({0}, {1})"]
TOTALS = ["COUNT({})", "SUM({})", "-MAX({})", "COUNT(DISTINCT {})"]

Sql = tuple[str, str]


@dataclasses.dataclass
class Relation:
    sql: Sql
    # The name by which Baton knows it, if it has one.
    name: str | None
    # For each of Baton's columns, DuckDB's.
    columns: dict[str, str]
    with_clause: Sql = ("", "")


class Drawer:
    """Draws one query."""

    def __init__(self, draw: random.Random, table: str) -> None:
        self.draw, self.table, self.numbers = draw, table, itertools.count()
        self.parameters: list[int] = []

    def bound(self) -> Sql:
        number = self.draw.randint(-1, 2)
        if self.draw.random() < 0.9:
            return plain(number)
        self.parameters.append(number)
        return f"${len(self.parameters)}", str(number)

    def relation(self, depth: int, is_named: bool) -> Relation:
        draw, table, unique = self.draw, self.table, f"r{next(self.numbers)}"
        name = draw.choice([table, "s", *NAMES]) if is_named else None
        alias = f" AS {name}" if name else ""
        if depth == 0:
            rows = draw.choice([f"(SELECT * FROM {table}){alias}", f"TABLE(APPEND('{table}')){alias}"])
            if name and draw.random() < 0.6:
                rows = draw.choice([table, f"druid.{table}"]) + (alias if name != table else "")
            return Relation((rows, f"{table} {unique}"), name, {it: f"{unique}.{it}" for it in NAMES})
        rows, names = self.select(depth - 1)
        if draw.random() < 0.2:
            rows = both("({}) UNION ALL ({})", rows, self.select(0)[0])
        columns = {it: f"{unique}.{unique}_{place}" for place, it in enumerate(names)}
        theirs = f"({rows[1]}) {unique} ({unique}_0, {unique}_1, {unique}_2)"
        if name and draw.random() < 0.3:
            return Relation((unique + alias, theirs), name, columns, (f"WITH {unique} AS ({rows[0]}) ", ""))
        return Relation((f"({rows[0]}){alias}", theirs), name, columns)

    def column(self, rows: Relation, qualified_share: float = 0.2) -> Sql:
        name = self.draw.choice(NAMES)
        return f"{rows.name}.{name}" if rows.name and self.draw.random() < qualified_share else name, rows.columns[name]

    def value(self, rows: Relation) -> Sql:
        return both(self.draw.choice(VALUES), self.column(rows), self.column(rows))

    def total(self, rows: Relation) -> Sql:
        return both(self.draw.choice(TOTALS), self.column(rows))

    def condition(self, rows: Relation) -> Sql:
        if not rows.name or self.draw.random() < 0.6:
            return both("{} <> {}", self.value(rows), self.bound())
        inner = self.relation(0, is_named=False)
        form = self.draw.choice(["EXISTS (SELECT 1 FROM {} WHERE {} = {} AND {} > {})", "(SELECT MIN({3}) FROM {0} WHERE {1} = {2}) < {4}"])
        return both(form, inner.sql, self.column(inner), self.column(rows, 1), self.column(inner), self.column(rows, 1))

    def respelled(self, value: Sql) -> Sql:
        ours, theirs = value
        return self.draw.choice([ours, ours.lower(), f"({ours})", ours.replace("(a", '("a"')]), theirs

    def select(self, depth: int) -> tuple[Sql, list[str]]:
        """A query of three columns whose order settles all ties, and Baton's names for them."""
        draw, names = self.draw, self.draw.sample(NAMES, 3)
        rows, kind = self.relation(depth, is_named=draw.random() < 0.5), draw.choice(["rows", "distinct", "groups", "ranks"])
        values = [self.value(rows), self.value(rows), self.total(rows) if kind == "groups" else self.value(rows)]
        # A bare name would mean the alias.
        repeats = [self.respelled(it) if it[0] not in NAMES else (name, it[1]) for name, it in zip(names, values, strict=True)]
        clause, keys = plain(""), []
        if kind == "groups":
            groups = [(draw.choice([str(place + 1), it[0]]), it[1]) for place, it in enumerate(values[:2])]
            place = draw.randrange(3)
            tested = draw.choice([(names[place], values[place][1]), repeats[place], self.total(rows)])
            clause = both("GROUP BY {}, {} HAVING {} <> {}", *groups, tested, self.bound())
            keys = [self.total(rows)] * draw.randrange(2)
        elif kind == "ranks":
            clause = both("QUALIFY RANK() OVER (PARTITION BY {} ORDER BY {}) < 4", self.column(rows), self.column(rows))
        elif kind == "rows":
            keys = [both("SUM({}) OVER (PARTITION BY {})", self.column(rows), self.column(rows))] * (draw.random() < 0.2)
            keys += [self.column(rows, 1)] * draw.randrange(2 if rows.name else 1)
        for place in draw.sample(range(3), 3):
            key = draw.choice([str(place + 1), names[place], repeats[place][0]])
            keys.append(both(draw.choice(["{}", "{} DESC"]), (key, str(place + 1))))
        items = [(f"{ours} AS {name}", theirs) for (ours, theirs), name in zip(values, names, strict=True)]
        form = "{}SELECT " + "DISTINCT " * (kind == "distinct") + "{}, {}, {} FROM {} WHERE {} {} ORDER BY " + ", ".join(["{}"] * len(keys))
        sql = both(form + draw.choice(["", " LIMIT 12"]), rows.with_clause, *items, rows.sql, self.condition(rows), clause, *keys)
        return sql, names


def shadowed(draw: random.Random, table: str) -> Query:
    drawer = Drawer(draw, table)
    (ours, theirs), _ = drawer.select(draw.randrange(3))
    return Query(ours, theirs, {"parameters": drawer.parameters} if drawer.parameters else {}, is_ordered=True)


def used_twice(draw: random.Random, table: str) -> Query:
    """Whichever of the rows that tie are chosen, their sum is that of the rows with their ids."""
    key, order, summed = draw.sample(NAMES, 3)
    order += draw.choice(["", " DESC", " / 2"])
    window = draw.choice(["ROW_NUMBER() OVER ({})", "NTILE(3) OVER ({})", "COUNT(*) OVER ({} ROWS UNBOUNDED PRECEDING)"])
    window = draw.choice([window, f"LAG({summed}) OVER ({{}})", f"LAST_VALUE({summed}) OVER ({{}})"])
    window = window.format(f"PARTITION BY {key} ORDER BY {order}")
    chosen = draw.choice(
        [
            f"SELECT * FROM {table} ORDER BY {order} LIMIT 7 OFFSET {draw.randrange(2)}",
            f"SELECT * FROM (SELECT * FROM {table} ORDER BY {order}) WHERE {key} > 0 LIMIT 7",
            f"SELECT * FROM {table} LIMIT 7",
            f"SELECT DISTINCT ON ({key}) * FROM {table} ORDER BY {key}, {order}",
            f"SELECT * FROM {table} QUALIFY {window} = {draw.randint(1, 2)}",
        ]
    )
    by_ids = f"SELECT SUM({summed}) FROM {table} WHERE id IN (SELECT id FROM chosen)"
    return Query(f"WITH chosen AS ({chosen}) SELECT (SELECT SUM({summed}) FROM chosen) IS NOT DISTINCT FROM ({by_ids})", "SELECT TRUE")


def check(checker: Checker, draw: random.Random, count: int) -> None:
    table = checker.table(dict.fromkeys(["id", *NAMES], "long"))
    ids = draw.sample(range(1_000), 60)
    for part in (ids[:30], ids[30:]):
        table.load({"__time": 1_700_000_000_000, "id": it} | {name: draw.choice([0, 1, 2, 3, 5, None]) for name in NAMES} for it in part)
    checker.compare("names", (shadowed(draw, table.name) for _ in range(count)))
    checker.compare("WITH queries", (used_twice(draw, table.name) for _ in range(count // 5)))
