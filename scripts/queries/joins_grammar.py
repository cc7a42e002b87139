"""Draws queries that join facts to dimensions. All tables have the same columns, so any can take either role."""

import random

COLUMNS = {"id": "long", "ref": "long", "k": "long", "s": "string", "x": "double", "b": "boolean", "d": "date"}
COLUMNS |= {"t": "timestamp", "j": "json", "w": "long", "n": "long", "big": "long", "txt": "string", "tags": "long[]"}
COLUMNS |= {"id_text": "string", "ref_text": "string"}
# `@` stands for a table. The terms of one list can equal each other.
KEYS = [
    *[["@.k"]] * 5,
    *[["@.s"]] * 3,
    ["@.k", "@.n", "@.k + 1", "COALESCE(@.k, 0)", "@.id % 7", "ABS(@.n)", "TRY_CAST(@.txt AS BIGINT)"],
    ["@.k", "@.x", "@.w"],
    ["@.x", "-@.x", "@.x * CAST('inf' AS DOUBLE)"],
    ["@.w"],
    ["@.s", "UPPER(@.s)", "COALESCE(@.s, 'a')", "@.txt", "CAST(@.k AS VARCHAR)"],
    ["@.b", "(@.k > 2)"],
    ["@.d"],
    ["@.d", "@.t", "CAST(@.t AS DATE)", "CAST(@.__time AS DATE)", "DATE_TRUNC('day', @.__time)"],
    ["@.t", "@.__time", "DATE_TRUNC('hour', @.__time)"],
    ["@.j"],
]
# A `?` before a literal marks one that may be sent as a parameter.
CONDITIONS = ["@.b", "@.k < ?3", "@.k = ?2", "@.s = ?'a'", "@.s <> ?'b'", "@.s IN ('a', '')", "@.k IS NULL", "@.x > 0"]
CONDITIONS += ["@.s IS NOT NULL", "@.n > ?1", "@.id < ?0", "COALESCE(@.k, 0) < ?2", "@.d > DATE '2024-03-01'"]
WINDOWS = [f"@.__time {it}" for it in (">= TIMESTAMP '2024-03-02'", "< TIMESTAMP '2024-03-03 06:00:00'")]
MIXED_CONDITIONS = ["@.n < @.n", "@.s <> @.s", "(@.b OR @.k = 1)", "@.__time >= @.t", "(@.k IS NULL OR @.n > @.k)"]
GROUPS = ["@.s", "@.s", "@.k", "@.k", "@.b", "@.d", "@.w", "@.x", "DATE_TRUNC('day', @.__time)", "@.k IS NULL"]
GROUPS += ["COALESCE(@.s, 'none')", "COALESCE(@.k, @.k)", "@.k + @.n", "CASE WHEN @.b THEN @.s ELSE 'other' END"]
GROUPS += ["EXTRACT(HOUR FROM @.__time)", "CONCAT(COALESCE(@.s, ''), '-')"]
SUMMARISED = ["COUNT(*)", "SUM(@.n)", "SUM(@.x)", "MAX(@.n)", "SUM(@.n * @.n)", "COUNT(@.k)", "COUNT(DISTINCT @.s)"]
VALUES = ["@.n", "@.n", "@.x", "@.w", "1", "@.n * @.n", "@.n * @.x", "@.x * @.x * @.n", "@.n + @.k", "@.n * @.k * 2"]
VALUES += ["COALESCE(@.n, 5)", "COALESCE(@.n, 5) * @.n", "@.n * COALESCE(@.x, 1)", "CASE WHEN @.b THEN @.n END"]
VALUES += ["CASE WHEN @.k IS NULL THEN 1 ELSE 0 END", "CASE WHEN @.s = 'a' THEN @.x * @.n WHEN @.b THEN 2 ELSE @.n END"]
VALUES += ["CASE @.k WHEN 1 THEN @.n ELSE 0 END", "@.n * @.n * 1.5", "GREATEST(@.n, 1)", "@.n / 2 * @.n", "-@.n * @.x"]
VALUES += ["EXTRACT(DAY FROM @.__time)", "CAST(@.n * @.k AS DOUBLE) * @.x", "CAST(@.x AS DECIMAL(9, 2)) * @.n"]
FAILING_VALUES = ["@.big", "@.big * @.n", "60 / @.k", "60 / @.k * @.n", "@.n / @.k", "CAST(@.txt AS BIGINT)"]
FAILING_VALUES += ["CASE WHEN @.k > 0 THEN 60 / @.k END", "CASE WHEN @.k > 0 THEN CAST(@.txt AS BIGINT) * @.n END"]
OTHER_AGGREGATES = ["MIN(@.s)", "MAX(@.__time)", "COUNT(@.__time)", "MIN(@.d)", "BOOL_OR(@.b)", "BOOL_AND(@.k IS NULL)"]
OTHER_AGGREGATES += ["COUNT(@.tags)", "COUNT(DISTINCT @.j)"]
CALLS = ["SUM(#)"] * 6 + ["AVG(#)", "COUNT(#)", "MIN(#)", "MAX(#)", "COUNT(DISTINCT #)", "SUM(DISTINCT #)"]
CALLS += ["MEDIAN(CAST(# AS DOUBLE))", "VAR_POP(#) + 1"]
# A fact's key and a dimension's. Ids are unique, and references are scattered, repeated or null.
STAR_KEYS = [("ref", "id")] * 3 + [("ref_text", "id_text")] * 2 + [("id", "id"), ("ref", "ref"), ("ref_text", "ref_text")]
STAR_GROUPS = [*GROUPS[:9], "COALESCE(@.s, 'none')", "COALESCE(@.s, 'a')", "COALESCE(@.k, -1)", "COALESCE(@.k, 1)"]
COUNTED = ["@.ref", "@.ref", "@.id", "@.k", "@.ref_text", "@.s", "@.x", "@.d", "@.id % 50", "COALESCE(@.n, 5)"]
JOINS = ["JOIN"] * 4 + ["LEFT JOIN"] * 2 + ["RIGHT JOIN", "FULL JOIN"]


class Generator:
    """One query over a table of `facts` and some of the `dimensions`.

    A `summarised` query reads only what the facts' summary keeps. A `large` one joins by ids, so that rows have few partners.
    """

    def __init__(self, draw: random.Random, facts: str, dimensions: list[str], kind: str) -> None:
        self.draw, self.facts, self.dimensions = draw, facts, dimensions
        self.is_summarised, self.is_large = kind == "summarised", kind == "large"
        self.ctes: list[str] = []
        self.may_fail = False
        body = self.statement()
        self.text = f"WITH {', '.join(self.ctes)} {body}" if self.ctes else body

    def one_in(self, count: int) -> bool:
        return self.draw.randrange(count) == 0

    def term(self, forms: list[str], scope: list[str]) -> str:
        first, *rest = self.draw.choice(forms).split("@")
        return first + "".join(self.draw.choice(scope) + it for it in rest)

    def condition(self, scope: list[str]) -> str:
        return self.term((CONDITIONS[:7] if self.is_summarised else CONDITIONS) + WINDOWS * 2, scope)

    def where(self, alias: str, one_in: int = 2) -> str:
        return f" WHERE {self.condition([alias])}" if self.one_in(one_in) else ""

    def keys(self, ours: list[str], theirs: str) -> tuple[str, str]:
        if self.is_large:
            return self.term(["@.ref", "@.id"], ours), f"{theirs}.id"
        forms = self.draw.choice(KEYS[:8] if self.is_summarised else KEYS)
        return self.term(forms, ours), self.term(forms, [theirs])

    def tie(self, ours: list[str], theirs: str) -> str:
        signs = [" = "] * 12 + [" IS NOT DISTINCT FROM "]
        parts = [f"({self.draw.choice(signs).join(self.keys(ours, theirs))})" for _ in range(1 + self.one_in(6))]
        if self.one_in(4):
            parts.append(self.condition([*ours, theirs]))
        if self.one_in(8) and not self.is_summarised:
            parts.append(self.term(MIXED_CONDITIONS, [*ours, theirs]))
        return " AND ".join(parts)

    def relation(self, table: str) -> str:
        """Has the columns of a table."""
        if not self.one_in(3):
            return table
        rows = f"FROM {table} r{self.where('r')}"
        forms = [f"SELECT * {rows}", f"SELECT {replaced(k='COALESCE(r.k, 1)')} {rows}"]
        forms += [f"SELECT {replaced(n='2', s=repr('a'))} {rows}"]
        if table != self.facts or not self.is_summarised:
            joined = f"{table} r {self.draw.choice(JOINS)} {self.dimensions[-1]} q"
            forms += [
                f"SELECT * {rows} UNION ALL SELECT * FROM {self.draw.choice(self.dimensions)} r{self.where('r')}",
                f"SELECT * {rows} ORDER BY id DESC {self.draw.choice(['LIMIT 5', 'LIMIT 5 OFFSET 2', 'OFFSET 2'])}",
                f"SELECT {replaced(n=self.term(['COUNT(*) OVER (PARTITION BY @.k)', 'COUNT(*) OVER ()'], ['r']))} {rows}",
                f"SELECT * {rows} QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY id DESC) = 1",
                f"SELECT r.* FROM {table} r WHERE {self.test(['r'])}",
                f"SELECT {replaced(k='q.k', s='q.s')} FROM {joined} ON {self.tie(['r'], 'q')}",
            ]
        if self.one_in(3):
            self.ctes.append(f"w{len(self.ctes)} AS ({self.draw.choice(forms)})")
            return f"w{len(self.ctes) - 1}"
        return f"({self.draw.choice(forms)})"

    def test(self, scope: list[str]) -> str:
        table = self.draw.choice([*self.dimensions, self.facts])
        (ours, theirs), negation = self.keys(scope, "i"), self.draw.choice(["", "", "NOT "])
        rows = f"FROM {table} i{self.where('i')}"
        # Each of many facts would be compared with many others.
        partners = f"FROM {self.draw.choice(self.dimensions)} i WHERE {self.tie(scope[:1], 'i')}"
        return self.draw.choice(
            [
                *[f"{ours} {negation}IN (SELECT {theirs} {rows})"] * 3,
                *[f"{negation}EXISTS (SELECT 1 {partners})"] * 2,
                f"{ours} {negation}IN (SELECT {theirs} {rows} GROUP BY 1 ORDER BY COUNT(*) DESC, MIN(i.id) LIMIT 2)",
                f"{ours} {negation}IN (SELECT {theirs} {rows} GROUP BY 1 HAVING COUNT(*) > 2)",
                f"{scope[0]}.k < (SELECT MAX(i.k) {rows})",
                f"{scope[0]}.k < (SELECT COUNT(*) {partners})",
            ]
        )

    def source(self) -> tuple[str, list[str]]:
        """A FROM and a WHERE, and their aliases."""
        count = self.draw.choice([0, 1, 1] if self.is_large else [0, 1, 1, 1, 1, 2, 2, 3])
        # Only the first dimension may be a large one, or the partners would multiply.
        tables = [self.draw.choice(self.dimensions[-2:] if place else self.dimensions) for place in range(count)]
        tables.insert(self.draw.choice([0, self.draw.randint(0, count)]), self.facts)
        text, scope = f"{self.relation(tables[0])} a0", ["a0"]
        conditions = []
        if self.one_in(15) and not self.is_summarised:
            text += " CROSS JOIN UNNEST(a0.tags) AS u(tag)"
            conditions.append(f"tag IN (SELECT i.k FROM {self.dimensions[0]} i{self.where('i')})")
        for table in tables[1:]:
            alias = f"a{len(scope)}"
            text += f" {self.draw.choice(JOINS)} {self.relation(table)} {alias} ON {self.tie(scope, alias)}"
            scope.append(alias)
        conditions += [self.condition(scope) for _ in range(self.draw.choice([0, 0, 1, 1, 2]))]
        if count == 0 or self.one_in(6):
            conditions.append(f"({self.condition(scope)} OR {self.test(scope)})" if self.one_in(4) else self.test(scope))
        if self.one_in(10) and not self.is_summarised:
            conditions.append(self.term(MIXED_CONDITIONS, scope))
        return f"FROM {text}" + f" WHERE {' AND '.join(conditions)}" * bool(conditions), scope

    def aggregate(self, scope: list[str]) -> str:
        if self.is_summarised or self.one_in(4):
            call = self.term(SUMMARISED if self.is_summarised else SUMMARISED + OTHER_AGGREGATES, scope)
        elif self.one_in(12):
            self.may_fail = True
            call = f"{self.draw.choice(['SUM', 'SUM', 'MAX'])}({self.term(FAILING_VALUES, scope)})"
        else:
            call = self.draw.choice(CALLS).replace("#", self.term(VALUES, scope))
        if self.one_in(5):
            condition = self.test(scope) if self.one_in(6) else self.condition(scope)
            head, tail = call.rsplit(")", 1)
            return f"{head}) FILTER (WHERE {condition}){tail}"
        return call

    def groups(self, key_count: int, key_forms: list[str]) -> str:
        """Its columns are g0, g1 and so on, and then v0, v1 and so on."""
        rows, scope = self.source()
        keys = list(dict.fromkeys(self.term(key_forms, scope) for _ in range(key_count)))
        columns = [f"{key} AS g{place}" for place, key in enumerate(keys)]
        columns += [f"{self.aggregate(scope)} AS v{place}" for place in range(self.draw.randint(1, 3))]
        by = self.draw.choice(["{}"] * 9 + ["ROLLUP ({})", "CUBE ({})"]).format(", ".join(keys))
        having = " HAVING COUNT(*) > 3" * self.one_in(8)
        return f"SELECT {', '.join(columns)} {rows}" + f" GROUP BY {by}" * bool(keys) + having

    def statement(self) -> str:
        form = self.draw.choice(["groups"] * 12 + ["rows", "distinct", "joined", "union", "window", "scalar"])
        if form in ("rows", "distinct"):
            rows, scope = self.source()
            if form == "distinct" or self.is_summarised:
                return f"SELECT DISTINCT {self.term(GROUPS[:5], scope)} AS g0, {self.term(GROUPS[:5], scope)} AS g1 {rows}"
            ids = ", ".join(f"{it}.id" for it in scope)
            return f"SELECT {', '.join(f'{it}.id AS id_{it}' for it in scope)} {rows} ORDER BY {ids} LIMIT 50"
        if form == "groups":
            return self.groups(self.draw.choice([0, 1, 1, 2]), GROUPS[:5] if self.is_summarised else GROUPS)
        by = self.draw.choice([["@.k"], ["@.s"]])
        first = self.groups(1, by)
        totals = f"SELECT {self.term(by, ['r'])} AS g0, COUNT(*) AS v0 FROM {self.facts} r{self.where('r')} GROUP BY 1"
        top = " ORDER BY 2 DESC, 1 LIMIT 2" * self.one_in(2)
        return {
            "joined": f"SELECT p.*, q.v0 AS total FROM ({first}) p {self.draw.choice(JOINS)} ({totals}{top}) q ON p.g0 = q.g0",
            "union": f"SELECT g0, COUNT(v0) FROM ({first}) p GROUP BY 1 UNION ALL {totals}",
            "window": f"SELECT *, COUNT(v0) OVER (ORDER BY g0) FROM ({first}) p",
            "scalar": f"SELECT *, (SELECT MAX(q.v0) FROM ({totals}) q WHERE q.g0 = p.g0) FROM ({first}) p",
        }[form]


class StarGenerator(Generator):
    """Its joins have many keys and mostly few groups, so that the facts' scan looks them up, and counts distinct values itself."""

    def keys(self, ours: list[str], theirs: str) -> tuple[str, str]:
        reference, key = self.draw.choice(STAR_KEYS)
        return f"{self.draw.choice([ours[0], *ours])}.{reference}", f"{theirs}.{key}"

    def relation(self, table: str) -> str:
        return super().relation(table) if self.one_in(3) else table

    def source(self) -> tuple[str, list[str]]:
        if self.one_in(2):
            return super().source()
        join, dimension = self.draw.choice(["JOIN", "LEFT JOIN"]), self.relation(self.draw.choice(self.dimensions))
        return f"FROM {self.facts} a0 {join} {dimension} a1 ON {self.tie(['a0'], 'a1')}", ["a0", "a1"]

    def aggregate(self, scope: list[str]) -> str:
        if self.one_in(3):
            return super().aggregate(scope)
        only = f" FILTER (WHERE {self.condition(scope)})" * self.one_in(5)
        return f"COUNT(DISTINCT {self.term(COUNTED, scope[:1])}){only}"

    def statement(self) -> str:
        return super().statement() if self.one_in(4) else self.groups(self.draw.choice([0, 1, 1, 2, 2]), STAR_GROUPS)


def replaced(**values: str) -> str:
    """All columns of the table `r`, some of them with other values."""
    return ", ".join(f"{values.get(name, f'r.{name}')} AS {name}" for name in ["__time", *COLUMNS])
