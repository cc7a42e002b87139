"""Joins of every kind, subqueries in every place, WITH, set operations, windows, grouping sets and date arithmetic.

All tables and subqueries have the same columns, and aliases are used again, so names always clash. A query is made from a list of
numbers, of which each picks one option. The first option is the simplest, so a query that differs is shrunk by dropping numbers.
"""

import re

import duckdb

from .harness import Query

SETTINGS = "--servers 1 --ingesters 1 --threads 1"
COLUMNS = {"id": "long", "n": "long", "x": "double", "s": "string", "t": "timestamp"}
NAMES = {kind: [name for name in COLUMNS if COLUMNS[name] == kind] for kind in COLUMNS.values()}
ALL = list(COLUMNS)
KINDS = ["long", "long", "long", "string", "timestamp", "double"]
LITERALS = {
    "long": ["1", "2", "0", "5"],
    "double": ["CAST(2.5 AS DOUBLE)", "CAST(1 AS DOUBLE)"],
    "string": ["'a'", "'b'", "''"],
    "timestamp": ["TIMESTAMP '2024-01-31 12:00:00'", "TIMESTAMP '2024-03-01 00:00:00'"],
}
TYPES = {"long": "BIGINT", "double": "DOUBLE", "string": "VARCHAR", "timestamp": "TIMESTAMP"}
OPERATORS = ["=", "<", ">=", "<>", "<=", ">"]
DIRECTIONS = ["", " DESC", " NULLS LAST", " DESC NULLS FIRST"]
# The rows of each table, and the share of its values that are null.
SHAPES = [(8, 0.2), (6, 0), (4, 0.45), (1, 0.2), (0, 0)]
# Times around the ends of months.
TIMES = [f"2024-{it}:00:00" for it in ("01-29T00", "01-29T12", "01-31T12", "02-02T04", "02-28T20", "03-01T00")]
# New tables are made after so many queries.
QUERIES_PER_TABLES = 2000
LONGEST_QUERY = 2500
SHRUNK_QUERIES = 8
# After an internal error, DuckDB answers nothing more until it is started again.
ORACLE_BROKEN = "DuckDB broke down"
# A run fails if DuckDB leaves a larger share of its queries unjudged.
MOST_UNJUDGED = 0.02
# The only refusals that are right for these queries. Any other error counts as a failure, so that none hides a broken plan.
REFUSALS = re.compile("a correlated subquery cannot have|a subquery cannot read this column")


class Generator:
    """One query. A scope is a list of the aliases whose columns an expression may read."""

    def __init__(self, tables, numbers):
        self.tables, self.numbers, self.used, self.aliases, self.ctes, self.is_ordered = tables, numbers, 0, 0, [], False
        body = self.pick(*[self.whole] * 6, self.some_columns, self.some_columns, self.merging_join, self.inner_order)
        ctes = ", ".join(f"w{place} AS ({text})" for place, text in enumerate(self.ctes))
        self.text = f"WITH {ctes} {body}" if ctes else body

    def pick(self, *options):
        """Calls the chosen option if it is a function."""
        number = self.numbers[self.used] if self.used < len(self.numbers) else 0
        self.used += 1
        chosen = options[number % len(options)]
        return chosen() if callable(chosen) else chosen

    def maybe(self, text, one_in=2):
        return self.pick(*[""] * (one_in - 1), text)

    def whole(self):
        return self.select(self.pick(0, 1, 1, 2)) + self.maybe(lambda: self.final_order(ALL))

    def some_columns(self):
        kept = self.pick(ALL[:1], ALL[:2], ALL[1:4], ALL[3:])
        distinct, rows = self.maybe("DISTINCT ", 3), self.select(self.pick(0, 1, 2))
        return f"SELECT {distinct}{', '.join(kept)} FROM ({rows}) r" + self.maybe(lambda: self.final_order(kept))

    def inner_order(self):
        rows, self.is_ordered = f"({self.select(self.pick(0, 1))}{self.order(ALL)}) r", True
        return f"SELECT * FROM {rows}{self.maybe(lambda: ' WHERE ' + self.condition(['r'], 0))}{self.limit()}"

    def merging_join(self):
        """DuckDB does not put the merged columns first, so they come first in the left table."""
        left, right = self.relation(1, "p"), self.relation(1, "q")
        keys = ", ".join(ALL[: self.pick(1, 2)])
        return self.pick(
            f"SELECT * FROM {left} JOIN {right} USING ({keys})",
            f"SELECT {keys}, p.s, q.x FROM {left} LEFT JOIN {right} USING ({keys})",
            f"SELECT * FROM {left} NATURAL JOIN {right}",
        )

    def final_order(self, columns):
        self.is_ordered = True
        return self.order(columns) + self.maybe(self.limit)

    def limit(self):
        return self.pick(" LIMIT 3", " LIMIT 1", " LIMIT 4 OFFSET 1", " OFFSET 2", " LIMIT 100", " LIMIT 0")

    def order(self, columns):
        """By all the columns, so that only equal rows tie."""
        rest = list(columns)
        keys = [rest.pop(self.pick(*range(len(rest)))) for _ in columns]
        return " ORDER BY " + ", ".join(key + self.pick(*DIRECTIONS) for key in keys)

    def column(self, scope, kind):
        return f"{self.pick(*scope)}.{self.pick(*NAMES[kind])}"

    def literal(self, kind):
        return self.pick(*LITERALS[kind], f"CAST(NULL AS {TYPES[kind]})")

    def interval(self):
        return f"INTERVAL '{self.pick(1, 2, 12, 30)}' {self.pick('DAY', 'HOUR', 'MONTH')}"

    def value(self, scope, kind, depth, nesting=0):
        """`nesting` is how many levels of subqueries it may have."""
        if depth == 0:
            return self.pick(*[lambda: self.column(scope, kind)] * 7, lambda: self.literal(kind))

        def part(of=kind):
            return self.value(scope, of, depth - 1, nesting)

        computed = {
            "long": [
                lambda: f"({part()} {self.pick(*'+-*')} {part()})",
                lambda: self.pick("({} % 2)", "ABS({})", "(- {})").format(part()),
                lambda: f"EXTRACT({self.pick('DAY', 'MONTH', 'HOUR')} FROM {part('timestamp')})",
                lambda: f"CAST(FLOOR({part('double')}) AS BIGINT)",
            ],
            "double": [lambda: f"({part()} + {part('long')})", lambda: f"ABS({part()})", lambda: f"CAST({part('long')} AS DOUBLE)"],
            "string": [lambda: f"UPPER({part()})", lambda: f"({part()} || {part()})", lambda: f"CAST({part('long')} * 5 AS VARCHAR)"],
            "timestamp": [
                lambda: f"({part()} {self.pick(*'+-')} {self.interval()})",
                lambda: f"CAST(DATE_TRUNC('{self.pick('day', 'week', 'month')}', {part()}) AS TIMESTAMP)",
            ],
        }[kind]
        computed += [
            lambda: f"{self.pick('COALESCE', 'NULLIF', 'GREATEST')}({part()}, {part()})",
            lambda: f"CASE WHEN {self.condition(scope, depth - 1, nesting)} THEN {part()}{self.maybe(lambda: ' ELSE ' + part())} END",
        ]
        computed += [lambda: self.scalar(scope, kind, nesting - 1)] * (nesting > 0)
        return self.pick(*[lambda: self.value(scope, kind, 0)] * 8, *computed)

    def aggregate(self, scope, kind):
        """It reads a column, since one of constants alone would belong to the outer query."""
        value = self.column(scope, kind)
        value = self.pick(value, value, value, lambda: f"COALESCE({value}, {self.value(scope, kind, 1)})")
        calls = {
            "long": ["COUNT(*)", "COUNT({})", "SUM({})", "COUNT(DISTINCT {})", "SUM(DISTINCT {})"],
            "double": ["SUM({})"],
            "string": ["STRING_AGG({0}, '-' ORDER BY {0})"],
            "timestamp": [],
        }[kind]
        call = self.pick("MAX({})", "MIN({})", *calls).format(value)
        call += self.maybe(lambda: f" FILTER (WHERE {self.pick(*[lambda: self.condition(scope, 0)] * 4, lambda: self.is_listed(scope))})", 7)
        return self.pick(*[call] * 6, lambda: f"COALESCE({call}, {self.literal(kind)})")

    def is_listed(self, scope):
        return f"{self.column(scope, 'long')} {self.maybe('NOT ')}IN (SELECT n FROM {self.pick(*self.tables)})"

    def condition(self, scope, depth, nesting=0):
        kind, negation, operator = self.pick(*KINDS), self.maybe("NOT "), self.pick(*OPERATORS)

        def value():
            return self.value(scope, kind, min(depth, 1), nesting)

        def part():
            return self.condition(scope, depth - 1, nesting)

        def rows():
            return self.subquery(scope, [kind], nesting - 1)

        def duration():
            times = " - ".join(self.column(scope, "timestamp") for _ in range(2))
            return f"{times} {operator} INTERVAL '{self.pick(1, 12, 30)}' {self.pick('DAY', 'HOUR')}"

        options = [
            lambda: f"{value()} {operator} {value()}",
            lambda: f"{value()} {operator} {self.literal(kind)}",
            lambda: f"{value()} IS {negation}NULL",
            lambda: f"{value()} {negation}IN ({self.literal(kind)}, {self.literal(kind)})",
            lambda: f"{value()} IS {negation}DISTINCT FROM {value()}",
            duration,
        ]
        options += [
            lambda: f"{part()} {self.pick('AND', 'OR')} {part()}",
            lambda: f"{part()} {self.pick('OR', 'AND')} {part()}",
            lambda: self.pick("NOT {}", "{} IS NULL", "{} IS NOT TRUE", "{} IS FALSE").format(part()),
        ] * (depth > 0)
        options += [
            lambda: f"{negation}EXISTS ({rows()}{self.maybe(' LIMIT 1', 6)})",
            lambda: f"{self.value(scope, kind, 0)} {negation}IN ({rows()})",
            lambda: f"{self.value(scope, kind, 0)} {operator} {self.pick('ANY', 'ALL')} ({rows()})",
            lambda: f"{value()} {operator} {self.scalar(scope, kind, nesting - 1)}",
        ] * (2 * (nesting > 0))
        return f"({self.pick(*options)})"

    def tied_rows(self, outer, nesting, operators):
        """FROM and WHERE of a subquery, and its scope. It may hide an alias of the outer query."""
        hidden = self.pick(None, None, None, outer[0]) if len(outer) > 1 else None
        source, scope = self.source(self.pick(0, 0, 0, 1), self.pick(0, 0, 1), hidden)
        outer = [alias for alias in outer if alias != hidden]

        def tie():
            kind = self.pick(*KINDS)
            inner = self.pick(*[lambda: self.column(scope, kind)] * 3, lambda: self.value(scope, kind, 1))
            return f"({inner} {self.pick(*operators)} {self.column(outer, kind)})"

        conditions = [tie() for _ in range(self.pick(1, 0, 1, 2))]
        conditions += self.pick([], [], lambda: [self.condition(scope, 1, nesting)], lambda: [self.condition(outer, 0)])
        return source + " WHERE " * bool(conditions) + " AND ".join(conditions), scope, outer

    def total(self, outer, kinds, nesting):
        rows, scope, _ = self.tied_rows(outer, nesting, ["="] * 5 + ["IS NOT DISTINCT FROM"])
        items = ", ".join(f"{self.aggregate(scope, kind)} AS {name}" for kind, name in zip(kinds, ALL))
        return f"SELECT {items} FROM {rows}{self.having(scope)}"

    def having(self, scope, nesting=0):
        bound = self.pick(1, 2, 0, *[lambda: self.scalar([], "long", 0)] * nesting)
        return self.maybe(lambda: f" HAVING {self.aggregate(scope, 'long')} {self.pick(*OPERATORS)} {bound}", 3)

    def scalar(self, outer, kind, nesting):
        def plain():
            source, scope = self.source(0, 0)
            return f"SELECT {self.aggregate(scope, kind)} FROM {source}{self.maybe(lambda: ' WHERE ' + self.condition(scope, 0))}"

        def first():
            return f"SELECT {self.pick(*NAMES[kind])} FROM {self.pick(*self.tables)}{self.order(ALL)} LIMIT 1"

        def looked_up():
            return f"SELECT {self.value(['g'], kind, 1)} FROM {self.grouped_table()} g WHERE g.id = {self.column(outer, 'long')}"

        correlated = [lambda: self.total(outer, [kind], nesting)] * 3 + [looked_up]
        return f"({self.pick(plain, plain, first, *correlated * bool(outer))})"

    def subquery(self, outer, kinds, nesting):
        """A subquery with any number of rows, whose columns are of these kinds."""

        def items(item):
            return ", ".join(f"{item(kind)} AS {name}" for kind, name in zip(kinds, ALL))

        def rows():
            source, scope, visible = self.tied_rows(outer, nesting, ["=", "=", "=", *OPERATORS])
            read = self.pick(scope, scope, scope, scope + visible)
            return f"SELECT {items(lambda kind: self.value(read, kind, 1))} FROM {source}"

        def distinct():
            source, scope, _ = self.tied_rows(outer, nesting, ["="] * 6 + ["<"])
            return f"SELECT DISTINCT {items(lambda kind: self.column(scope, kind))} FROM {source}"

        def groups():
            source, scope, _ = self.tied_rows(outer, nesting, ["="])
            key = self.column(scope, self.pick(*KINDS))
            return f"SELECT {items(lambda kind: self.aggregate(scope, kind))} FROM {source} GROUP BY {key}{self.having(scope)}"

        def windows():
            source, scope, _ = self.tied_rows(outer, nesting, ["="])
            return f"SELECT {items(lambda kind: self.window(scope, kind, False))} FROM {source}"

        return self.pick(rows, rows, rows, distinct, groups, windows, *[lambda: self.total(outer, kinds, nesting)] * 2)

    def grouped_table(self):
        return f'(SELECT id, COUNT(*) AS n, SUM(x) AS x, MAX(s) AS s, MIN(t) AS t FROM {self.pick(*self.tables)} GROUP BY id)'

    def new_alias(self):
        self.aliases += 1
        return f"q{self.aliases}"

    def relation(self, depth, alias):
        def nested():
            text = self.select(depth - 1) + self.maybe(lambda: self.order(ALL) + self.maybe(self.limit), 4)
            if self.pick(False, True):
                self.ctes.append(text)
                return f"w{len(self.ctes) - 1}"
            return f"({text})"

        def labels():
            return f"SELECT {self.items(self.literal)}{self.pick('', lambda: ' FROM ' + self.pick(*self.tables))}"

        def constants():
            return f"(SELECT {self.items(lambda kind: self.pick(*NAMES[kind], lambda: self.literal(kind)), 'c')} FROM {self.pick(*self.tables)})"

        def table():
            return f"(SELECT {', '.join(ALL)} FROM {self.pick(*self.tables)})" if alias in "pq" else self.pick(*self.tables[:3], *self.tables)

        def renamed():
            return f"(SELECT * FROM {constants()} c ({', '.join(ALL)}))"

        def values():
            rows = ", ".join(f"({', '.join(map(self.literal, COLUMNS.values()))})" for _ in range(self.pick(1, 3)))
            return f"(SELECT * FROM (VALUES {rows}) v ({', '.join(ALL)}))"

        ctes = [f"w{place}" for place in range(len(self.ctes))]
        others = [self.grouped_table, self.grouped_table, renamed, values, lambda: f"({labels()}{self.maybe(lambda: ' UNION ALL ' + labels())})"]
        return f"{self.pick(*[table] * 8, *others, *ctes, *[nested] * (8 * depth))} {alias}"

    def source(self, depth, joins, alias=None):
        scope = [alias or self.new_alias()]
        text = self.relation(depth, scope[0])
        for _ in range(joins):
            alias, kind = self.new_alias(), self.pick(*KINDS)
            join = self.pick("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "CROSS JOIN", "LATERAL")
            if join == "LATERAL":
                rows = f"LATERAL ({self.subquery(scope, COLUMNS.values(), 0)}) {alias}"
                text += self.pick(f" CROSS JOIN {rows}", f" LEFT JOIN {rows} ON TRUE", lambda: f" JOIN {rows} ON {self.condition([*scope, alias], 0)}")
            else:
                text += f" {join} {self.relation(depth, alias)}"
            if join not in ("LATERAL", "CROSS JOIN"):
                operator = self.pick(*["="] * 8, *["IS NOT DISTINCT FROM"] * 3, *OPERATORS)
                text += f" ON ({self.value(scope, kind, self.pick(0, 0, 1))} {operator} {self.column([alias], kind)})"
                nested = [lambda: self.condition([*scope, alias], 0, 1)] * (join == "JOIN")
                nested += [lambda: self.condition([alias], 0, 1)] * (join == "LEFT JOIN")
                text += self.maybe(lambda: self.pick(*[" AND "] * 2, " OR ") + self.condition([*scope, alias], 0), 3)
                text += self.maybe(lambda: " AND " + self.pick(*nested), 8) if nested and " OR " not in text else ""
            scope = [*scope, alias]
        return text, scope

    def two_sources(self, depth):
        """Joined by a comma, or with a join in brackets on the right."""
        (left, outer), (right, inner) = self.source(depth, self.pick(0, 1)), self.source(0, 1)
        on = f"ON {self.column(outer, 'long')} = {self.column(inner, 'long')}"
        return self.pick(f"{left}, {right}", *(f"{left} {side} JOIN ({right}) {on}" for side in ("INNER", "LEFT", "FULL"))), outer + inner

    def items(self, item, prefix=None):
        return ", ".join(f"{item(kind)} AS {f'{prefix}{place}' if prefix else ALL[place]}" for place, kind in enumerate(COLUMNS.values()))

    def window(self, scope, kind, may_count_rows):
        """Counting rows needs an order in which only equal rows tie, and then only one window can be asked for."""
        value, partition = self.column(scope, kind), self.maybe(lambda: f"PARTITION BY {self.column(scope, self.pick(*KINDS))}")

        def key(of):
            return f" ORDER BY {self.column(scope, of)}{self.pick(*DIRECTIONS)}"

        def rows():
            return self.order([f"{alias}.{name}" for alias in scope for name in ALL])

        def ends(unit):
            return f" {unit} BETWEEN " + self.pick("1 PRECEDING AND CURRENT ROW", "UNBOUNDED PRECEDING AND 1 FOLLOWING", "1 FOLLOWING AND 2 FOLLOWING", "CURRENT ROW AND UNBOUNDED FOLLOWING")

        frames = ["", lambda: key(self.pick(*KINDS)), lambda: key("long") + " RANGE 1 PRECEDING", lambda: key("timestamp") + " RANGE INTERVAL '7' DAY PRECEDING"]
        frames += [lambda: rows() + ends("ROWS")] * (3 * may_count_rows)
        calls = ["MAX({})", "MIN({})"] + ["SUM({})", "COUNT({})", "COUNT(*)"] * (kind == "long")
        options = [lambda: f"{self.pick(*calls).format(value)} OVER ({partition}{self.pick(*frames)})"] * 3
        options += [lambda: f"{self.pick('RANK', 'DENSE_RANK')}() OVER ({partition}{key(self.pick(*KINDS))})"] * (kind == "long")
        positional = ["LAG({})", "LEAD({})", "FIRST_VALUE({})", "LAST_VALUE({})", "NTH_VALUE({}, 2)"] + ["ROW_NUMBER()"] * (kind == "long")
        options += [lambda: f"{self.pick(*positional).format(value)} OVER ({partition}{rows()})"] * may_count_rows
        return self.pick(*options)

    def select(self, depth):
        form = self.pick("rows", "rows", "rows", "distinct", "windows", "windows", "total", "groups", "groups", "groups", *["sets"] * (2 * (depth > 0)))
        if form == "sets":
            operation = self.pick("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT")
            return f"({self.select(depth - 1)}) {operation} ({self.select(depth - 1)})"
        source, scope = self.pick(*[lambda: self.source(depth, self.pick(0, 0, 1, 1, 1, 2))] * 7, lambda: self.two_sources(depth))
        conditions = [lambda: self.condition(scope, 1), lambda: self.condition(scope, self.pick(0, 1), self.pick(1, 1, 2))]
        conditions += [lambda: f"{self.column(scope, 'long')} IS NULL", lambda: f"{self.column(scope[:1], 'long')} = {self.column(scope[-1:], 'long')}"]
        source += self.maybe(lambda: f" WHERE {self.pick(*conditions, conditions[1])}")
        if form == "total":
            return f"SELECT {self.items(lambda kind: self.aggregate(scope, kind))} FROM {source}{self.having(scope, 1)}"
        if form == "groups":
            return self.groups(source, scope)
        if form == "windows":
            qualify = self.maybe(lambda: f" QUALIFY {self.window(scope, 'long', False)} {self.pick(*OPERATORS)} 1", 4)
            first = f"{self.window(scope, 'long', True)} AS id, {self.pick(lambda: self.column(scope, 'long'), lambda: self.window(scope, 'long', False))} AS n"
            return f"SELECT {first}, {', '.join(f'{self.pick(*scope)}.{name} AS {name}' for name in ALL[2:])} FROM {source}{qualify}"
        nesting = self.pick(0, 1)
        return f"SELECT {'DISTINCT ' * (form == 'distinct')}{self.items(lambda kind: self.value(scope, kind, 1, nesting))} FROM {source}"

    def groups(self, source, scope):
        keys = []

        def key(kind):
            column = self.column(scope, kind)
            keys.append(self.pick(column, column, column, lambda: f"COALESCE({column}, {self.value(scope, kind, 1)})"))
            return keys[-1]

        # The columns are named outside, since an alias hides a key of the same name.
        items = self.items(lambda kind: self.pick(lambda: self.aggregate(scope, kind), lambda: key(kind)) if keys else key(kind), "c")
        listed = ", ".join(dict.fromkeys(keys))
        by = self.pick(*[listed] * 5, f"ROLLUP ({listed})", f"CUBE ({listed})", f"GROUPING SETS (({listed}), ({keys[0]}), ())")
        having = self.pick(*[lambda: self.having(scope, 1)] * 5, lambda: f" HAVING {keys[0]} IS {self.maybe('NOT ')}NULL")
        return f"SELECT * FROM (SELECT {items} FROM {source} GROUP BY {by}{having}) g ({', '.join(ALL)})"


def make_tables(checker, draw):
    def table(rows, null_share):
        def maybe(*values):
            return None if draw.random() < null_share else draw.choice(values)

        made = checker.table(COLUMNS)
        values = [dict(n=maybe(0, 1, 2, 2, 5), x=maybe(1.0, 2.5, 2.25, -0.5), s=maybe("a", "A", "b", ""), t=maybe(*TIMES)) for _ in range(rows)]
        if rows:
            made.load([dict(__time=1_700_000_000_000 + row * 30_000_000, id=row, **it) for row, it in enumerate(values)])
        return made.name

    checker.reset_oracle()
    return [table(*shape) for shape in SHAPES]


def judge(checker, generator, cache):
    """DuckDB has bugs too. Its optimizer is off, and an answer is only wrong if it also differs with the optimizer on."""
    if len(generator.text) > LONGEST_QUERY:
        return "too long", None
    query = Query(generator.text, generator.text, {"cache": cache}, generator.is_ordered)
    try:
        checker.oracle.execute("PRAGMA disable_optimizer")
        outcome, detail = checker.judge(query)
        if outcome == "right":
            # DataFusion's operators, which large inputs get, must be right too.
            query.options["join_rewrites"] = False
            outcome, detail = checker.judge(query)
        elif outcome == "wrong":
            checker.oracle.execute("PRAGMA enable_optimizer")
            outcome = "wrong" if checker.judge(query)[0] == "wrong" else "DuckDB differs from itself"
    except (duckdb.FatalException, duckdb.InternalException):
        return ORACLE_BROKEN, None
    except duckdb.Error:
        return "DuckDB cannot answer", None
    return "refused" if outcome == "failed" and REFUSALS.search(detail) else outcome, detail


def shrink(generator, still_fails):
    """Drops runs of numbers, or sets them to zero, wherever that leaves a shorter query that fails."""
    for run in (32, 16, 8, 4, 2, 1, 4, 3, 2, 1):
        start = 0
        while start < generator.used:
            before, after = generator.numbers[:start], generator.numbers[start + run : generator.used]
            tries = [Generator(generator.tables, before + middle + after) for middle in ([], [0] * run)]
            shorter = next((it for it in tries if len(it.text) < len(generator.text) and still_fails(it)), None)
            generator, start = shorter or generator, start if shorter else start + max(1, run // 2)
    return generator


def check(checker, draw, count):
    outcome = None
    for number in range(count):
        if number % QUERIES_PER_TABLES == 0 or outcome == ORACLE_BROKEN:
            tables = make_tables(checker, draw)
        generator, cache = Generator(tables, draw.choices(range(5040), k=1500)), number % 2 == 0
        outcome, first_detail = judge(checker, generator, cache)
        checker.outcomes[outcome] += 1
        if outcome in ("wrong", "failed"):
            if checker.outcomes[outcome] <= SHRUNK_QUERIES:
                generator = shrink(generator, lambda it: judge(checker, it, cache)[0] == outcome)
            detail = judge(checker, generator, cache)[1] or f"it was right the second time, after: {first_detail}"
            print(f"{outcome}, query {number}: {generator.text}\n  {detail.splitlines()[0]}", flush=True)
    unjudged = sum(times for outcome, times in checker.outcomes.items() if outcome.startswith("DuckDB"))
    if unjudged > max(2, MOST_UNJUDGED * count):
        checker.outcomes["failed"] += 1
        print(f"failed: DuckDB left {unjudged} of {count} queries unjudged", flush=True)
