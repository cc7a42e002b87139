"""A grammar of hostile SQL.

Every relation has the same columns (`COLUMNS`), so any relation can stand in any join, subquery or window, and any expression
can be used on any of them. Most choices are mild, so that the few extreme ones in a query get past the simple limits.
"""

import math

COLUMNS = ["__time", "n", "k", "country", "id", "x", "txt"]
MAX_STRING = 1_000_000  # Just below the documented limit of a computed string.
MAX_TEXT = 1_500_000  # Characters in a list that is repeated. A request's body may have 2 MiB.
MAX_TOKENS = 18_000  # Roughly, in such a list. A query may have 20,000 names and operators.


def scale(rng, low, high):
    """Every order of magnitude is as likely as another, and the top comes up more often."""
    if rng.random() < .3:
        return high
    return int(math.exp(rng.uniform(math.log(low), math.log(high))))


def regex(rng):
    def atom():
        return rng.choice(["a", ".", "[a-z]", r"\w", r"\pL", "[^A-Z]", "(a|aa)", "(a*)*", "(.*)", r"(\w+\s?)", "[0-9a-f]"])

    return rng.choice([
        lambda: f".*{atom()}Q|{atom()}",  # Each match looks ahead to the end of the text, so finding all is quadratic.
        lambda: ".*[^A-Za-z]|[A-Za-z]",
        lambda: f"({atom()}{{{scale(rng, 2, 1000)}}}){{{scale(rng, 1, 100)}}}",
        lambda: f"{atom()}*{atom()}{atom()}{{{scale(rng, 10, 900)}}}Q",
        lambda: "".join(atom() + rng.choice("?*+") for _ in range(scale(rng, 2, 2000))) + "Q",
        lambda: "|".join(f"{atom()}{i}" for i in range(scale(rng, 10, 50_000))),
        lambda: "(.?)" * scale(rng, 2, 5000),
        lambda: "",
    ])()


def like_pattern(rng):
    piece = rng.choice(["%a", "%_", "_", "a", "%a_", "%é", "%0"])
    return "%" + piece * scale(rng, 2, 50_000) + rng.choice(["Q", "Q%", "%"])


class Grammar:
    """Makes one query. `tables` maps each table's name to its columns beyond `COLUMNS`."""

    def __init__(self, rng, tables, with_parameters):
        self.rng, self.tables, self.with_parameters = rng, tables, with_parameters
        self.parameters = []
        self.common_tables = []
        self.aliases = 0

    def pick(self, *choices):
        return self.rng.choice(choices)()

    def size(self, low, high):
        return scale(self.rng, low, high)

    def alias(self):
        self.aliases += 1
        return f"t{self.aliases}"

    def constant(self, value):
        if self.with_parameters and self.rng.random() < .7:
            self.parameters.append(value)
            return f"${len(self.parameters)}"
        return f"'{value}'"

    def many(self, template, most, separator=", "):
        """The template again and again, each time with another number for its `#`, so that the copies cannot be shared."""
        tokens = 1 + template.count(" ") + template.count("(")
        count = max(1, min(self.size(2, most), MAX_TEXT // len(template), MAX_TOKENS // tokens))
        return separator.join(template.replace("#", str(i)) for i in range(count))

    def short_text(self):
        return self.rng.choice(["country", "id", "txt", "'a'", "'é'", "CAST(n AS VARCHAR)"])

    def long_text(self):
        length = self.size(1000, MAX_STRING - 20_000)
        letter = self.rng.choice("aaA0")
        return self.pick(
            lambda: f"REPEAT('{letter}', {length} + #)",
            lambda: f"REPEAT(country, {length // 3})",
            lambda: f"REPEAT(id, {length // 32})",
            lambda: f"{self.rng.choice(['LPAD', 'RPAD'])}({self.short_text()}, {length} + #, '{letter}')",
            lambda: f"CASE WHEN n >= # THEN REPEAT('{letter}', {length}) END",
            lambda: f"REPEAT('{letter}', {length} - MOD(n, 1000))",
            lambda: self.constant(letter * length),
            lambda: "txt")

    def text(self, depth=2):
        if depth == 0 or self.rng.random() < .35:
            return self.long_text() if self.rng.random() < .75 else self.short_text()

        def inner():
            return self.text(depth - 1)

        return self.pick(
            lambda: f"REGEXP_REPLACE({inner()}, {self.constant(regex(self.rng))}, {self.rng.choice([inner, self.short_text])()})",
            lambda: f"REGEXP_REPLACE({inner()}, {self.constant(regex(self.rng))}, 'x')",
            lambda: f"REGEXP_EXTRACT({inner()}, {self.constant(regex(self.rng))})",
            lambda: f"REPLACE({inner()}, 'a', {inner()})",
            lambda: f"TRANSLATE({inner()}, {inner()}, {inner()})",
            lambda: f"{self.rng.choice(['BTRIM', 'LTRIM', 'RTRIM'])}({inner()}, CONCAT({inner()}, 'a'))",
            lambda: f"{self.rng.choice(['UPPER', 'LOWER', 'REVERSE', 'INITCAP'])}({inner()})",
            lambda: f"CONCAT({inner()}, {self.short_text()})",
            lambda: f"CONCAT({self.many(inner(), 300)})",
            lambda: f"{self.rng.choice(['COALESCE', 'GREATEST', 'LEAST'])}({self.many(inner(), 300)}, id)",
            lambda: f"SPLIT_PART({inner()}, 'a', {self.size(1, MAX_STRING)})",
            lambda: f"TIME_FORMAT(__time, {self.constant(self.rng.choice(['yyyy ', 'EEEE ', 'S', 'Z ']) * self.size(10, 100_000))})",
            lambda: f"CASE WHEN {self.condition(depth - 1)} THEN {inner()} ELSE {self.short_text()} END",
            lambda: f"CASE k {self.many(f'WHEN # THEN {inner()}', 1000, ' ')} END")

    def number(self, depth=2):
        if depth == 0 or self.rng.random() < .5:
            return self.rng.choice(["n", "k", "x", "n + #", "n * 7919 + #", "MOD(n, 100000 + #)"])
        return self.pick(
            lambda: f"LENGTH({self.text(depth)})",
            lambda: f"STRPOS({self.text(depth - 1)}, CONCAT({self.text(depth - 1)}, 'Q'))",
            lambda: f"ROUND(x, {self.size(1, 2_000_000_000)})",
            lambda: f"({self.many('SIN(x + #)', 150, ' + ')})",
            lambda: f"TIMESTAMP_TO_MILLIS(TIME_SHIFT(__time, 'P1M', MOD(n, {self.size(10, 1_000_000)}), 'Europe/Berlin'))",
            lambda: f"TIMESTAMP_TO_MILLIS(TIME_FLOOR(MILLIS_TO_TIMESTAMP(n * {self.size(1, 10**9)}), 'PT1S', NULL, 'Asia/Kathmandu'))",
            lambda: f"TIMESTAMP_TO_MILLIS(TIME_PARSE({self.text(depth - 1)}, {self.constant('yd' * self.size(2, 100_000))}))",
            lambda: f"(SELECT MAX({self.number(depth - 1)}) FROM {self.relation(depth - 1)})")

    def value(self, depth=2):
        return self.pick(self.short_text, lambda: self.text(depth), lambda: self.text(depth), lambda: self.number(depth))

    def condition(self, depth=2):
        negated = self.rng.choice(["", "NOT "])
        column = self.rng.choice(["country", "k", "n", "id", "txt"])
        choices = [
            lambda: f"{self.text(depth)} {negated}{self.rng.choice(['LIKE', 'ILIKE'])} {self.constant(like_pattern(self.rng))}",
            lambda: f"{negated}REGEXP_LIKE({self.text(depth)}, {self.constant(regex(self.rng))})",
            lambda: f"ICONTAINS_STRING({self.text(depth)}, {self.text(0)})",
            lambda: f"n {negated}IN ({', '.join(map(str, range(0, self.size(20, 200_000), 2)))})",
            lambda: f"id {negated}IN ({self.many(self.long_text(), 3000)})",
            lambda: f"{self.number(depth)} >= 0"]
        if depth:
            outer = self.alias()
            choices += [
                lambda: f"({self.many(self.condition(depth - 1), 3000, self.rng.choice([' OR ', ' AND ']))})",
                lambda: f"({self.many('(n > # AND k < # OR x = #)', 1000, self.rng.choice([' OR ', ' AND ']))})",
                lambda: f"{column} {negated}IN (SELECT {column} FROM {self.relation(depth - 1)})",
                lambda: f"{negated}EXISTS (SELECT 1 FROM (SELECT {column} AS v FROM {self.relation(depth - 1)}) {outer} "
                        f"WHERE {outer}.v {self.rng.choice(['=', '<', '<>'])} {column})"]
        return self.pick(*choices)

    def aggregate(self):
        return self.pick(
            lambda: f"APPROX_COUNT_DISTINCT({self.rng.choice(['n + #', 'id', self.value(1)])})",
            lambda: "APPROX_COUNT_DISTINCT(id) FILTER (WHERE n >= #)",
            lambda: "APPROX_QUANTILE(x * n + #, 0.5)",
            lambda: f"COUNT(DISTINCT {self.value(1)})",
            lambda: f"{self.rng.choice(['MIN', 'MAX', 'ANY_VALUE', 'LATEST', 'EARLIEST'])}({self.value()})",
            lambda: f"STRING_AGG({self.text(1)}, {self.constant(',' * self.size(1, 10_000))})",
            lambda: f"{self.rng.choice(['MEDIAN', 'STDDEV', 'SUM', 'AVG'])}({self.number(1)})",
            lambda: f"COUNT(*) FILTER (WHERE {self.condition(1)})")

    def window(self):
        reach = self.size(10, 1_000_000)
        growing = self.rng.choice(["", "ROWS UNBOUNDED PRECEDING", "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"])
        sliding = self.rng.choice([growing, f"ROWS BETWEEN {reach} PRECEDING AND {reach} FOLLOWING",
                                   f"RANGE BETWEEN {reach} PRECEDING AND CURRENT ROW", "GROUPS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"])
        call, frame = self.pick(
            lambda: (f"STRING_AGG({self.text(1)}, ',')", growing),
            lambda: ("STRING_AGG(id, ',')", growing),
            lambda: ("APPROX_QUANTILE(x + #, 0.5)", growing),
            lambda: (f"{self.rng.choice(['MEDIAN', 'STDDEV', 'SUM'])}(n + #)", sliding),
            lambda: ("MEDIAN(n)", sliding),
            lambda: (f"COUNT(DISTINCT {self.value(0)})", sliding),
            lambda: (f"{self.rng.choice(['MAX', 'FIRST_VALUE', 'LAST_VALUE'])}({self.text(1)})", sliding),
            lambda: (f"LAG({self.text(0)}, {reach}, {self.constant('a' * self.size(1, MAX_STRING))})", ""),
            lambda: (self.rng.choice(["ROW_NUMBER()", "CUME_DIST()", f"NTILE({reach})"]), ""))
        partition = self.rng.choice(["", "", "PARTITION BY country ", "PARTITION BY id ", "PARTITION BY MOD(n, 2 + #) "])
        return f"{call} OVER ({partition}ORDER BY n {frame})"

    def table(self):
        return self.rng.choice(list(self.tables))

    def relation(self, depth=2):
        if depth == 0 or self.rng.random() < .45:
            return self.table()
        return f"({self.pick(*[lambda make=make: make(depth - 1) for make in self.relation_makers()])}) {self.alias()}"

    def relation_makers(self):
        return [self.filtered, self.limited, self.computed, self.joined, self.joined, self.united, self.doubled, self.without_a_table]

    def replacing(self, source, **expressions):
        return "SELECT " + ", ".join(f"{expressions.get(column, column)} AS {column}" for column in COLUMNS) + f" FROM {source}"

    def filtered(self, depth):
        return f"{self.replacing(self.relation(depth))} WHERE {self.condition(depth)}"

    def limited(self, depth):
        return f"{self.replacing(self.relation(depth))} LIMIT {self.size(10, 100_000)}"

    def computed(self, depth):
        return self.replacing(self.relation(depth), txt=self.pick(self.text, lambda: f"CAST({self.window()} AS VARCHAR)"))

    def joined(self, depth):
        on = self.rng.choice(["a.country = b.country", "a.k = b.k", "a.n < b.n", "a.n + b.n = -1", "a.txt = b.txt", "a.id LIKE b.txt",
                              "a.country = b.country AND a.x + b.x < -1", "a.n = b.n OR a.id = b.txt", "TRUE"])
        columns = ", ".join(f"{self.rng.choice('ab')}.{column}" for column in COLUMNS)
        kind = self.rng.choice(["", "", "LEFT ", "RIGHT ", "FULL "])
        left, right = self.replacing(self.relation(depth)), self.rng.choice([self.limited, self.computed, self.limited])(depth)
        return f"SELECT {columns} FROM ({left}) a {kind}JOIN ({right}) b ON {on}"

    def united(self, depth):
        operator = self.rng.choice([" UNION ALL ", " UNION ALL ", " UNION ", " INTERSECT ", " EXCEPT "])
        return self.many(self.replacing(self.relation(depth), n="n + #"), 100, operator)

    def doubled(self, depth):
        """A chain of WITH queries, each of which doubles the rows, a string, or the size of an expression once it is inlined."""
        source = self.relation(depth)
        step, steps = self.rng.choice([
            (lambda name: self.replacing(name, txt="CONCAT(txt, txt)"), 40),
            (lambda name: self.replacing(name, x="x * x + x - CASE WHEN x > 0 THEN x ELSE -x END") + " WHERE x <> 1", 40),
            (lambda name: f"SELECT * FROM {name} UNION ALL SELECT * FROM {name}", 7),
            (lambda name: f"SELECT a.* FROM {name} a, {name} b", 6)])
        body = self.replacing(source)
        for _ in range(self.size(2, steps)):
            name = self.alias()
            self.common_tables.append(f"{name} AS ({body})")
            body = step(name)
        return body

    def without_a_table(self, _depth):
        """What a user without any grant can read."""
        source, word = self.pick(
            lambda: ("INFORMATION_SCHEMA.TABLES", "IS_JOINABLE"),
            lambda: ("INFORMATION_SCHEMA.COLUMNS", "COLUMN_NAME"),
            lambda: ("sys.segments", "segment"),
            lambda: ("sys.queries", "'abc'"),
            lambda: ("(VALUES " + self.many("('v#')", 5000) + ") AS v(word)", "word"),
            lambda: ("(SELECT 'abc' AS word) AS v", "word"))
        return self.replacing(source, __time="NOW()", n=f"LENGTH({word})", k="1", x="1.5", country=f"LEFT({word}, 3)", id=word, txt=word)

    def keys(self):
        return self.pick(lambda: "id", lambda: "n", lambda: "txt", lambda: "MOD(n, 100000)", lambda: "id, txt, k", self.value,
                         lambda: self.many(self.value(0), 200), lambda: "TIME_FLOOR(__time, 'PT1S'), id")

    def order_and_limit(self):
        return (self.rng.choice(["", " ORDER BY 1", " ORDER BY 1 DESC"])
                + self.rng.choice(["", "", " LIMIT 0", " LIMIT 10", f" LIMIT {self.size(10, 10**12)}", f" LIMIT 1 OFFSET {self.size(10, 10**9)}"]))

    def columns(self, expression, most):
        return f"{expression} AS c0" if self.rng.random() < .5 else self.many(f"{expression} AS c#", most)

    def all_columns(self):
        table = self.table()
        extra = self.tables[table] or COLUMNS
        return self.pick(
            lambda: f"SELECT {self.rng.choice(['', 'DISTINCT '])}* FROM {table}",
            lambda: f"SELECT {', '.join(f'MAX({column}) AS m{column}' for column in extra)} FROM {table} GROUP BY {self.rng.choice(['n', 'k'])}",
            lambda: f"SELECT COUNT(*) FROM {table} GROUP BY {', '.join(extra)}")

    def select(self):
        source = self.relation()
        where = f" WHERE {self.condition()}" if self.rng.random() < .15 else ""
        return self.pick(
            lambda: f"SELECT {self.columns(self.value(), 3000)} FROM {source}{where}",
            lambda: f"SELECT DISTINCT {self.columns(self.value(), 100)} FROM {source}{where}",
            lambda: f"SELECT COUNT(*) FROM {source} WHERE {self.condition()}",
            lambda: f"SELECT {self.columns(self.aggregate(), 1000)} FROM {source}{where}",
            lambda: f"SELECT {self.columns(self.aggregate(), 1000)} FROM {source}{where} GROUP BY {self.keys()}",
            lambda: f"SELECT {self.columns(self.aggregate(), 1000)} FROM {source}{where} GROUP BY {self.keys()} HAVING COUNT(*) > 1",
            lambda: f"SELECT {self.aggregate()} AS c0 FROM {source}{where} GROUP BY CUBE (id, txt, {self.many('n + #', 8)})",
            lambda: f"SELECT {self.columns(self.window(), 200)} FROM {source}{where}",
            lambda: f"SELECT MAX(w) FROM (SELECT {self.window()} AS w FROM {source}{where}) AS windowed",
            self.all_columns)

    def query(self):
        body = self.select() + self.order_and_limit()
        explain = self.rng.choice([""] * 18 + ["EXPLAIN ", "EXPLAIN ANALYZE "])
        common = f"WITH {', '.join(self.common_tables)} " if self.common_tables else ""
        return (explain + common + body).replace("#", "0")
