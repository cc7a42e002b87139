"""Arrays, JSON, dates and UNNEST.

The rows are loaded and streamed in batches of which some are too small to get path columns, and in each of which a path
has another mix of types. They are asked as they arrive, after compaction, after an erasure, from deep storage, and after
an export to Parquet has been loaded again.
"""

import statistics
import time

import duckdb

from .harness import DUCKDB_TYPES, Query, Table, both, plain

SETTINGS = "--file-rows 6000 --fan-in 3 --summary-rows 300"
COLUMNS = {"id": "long", "k": "long", "tags": "string[]", "sizes": "long[]", "prices": "double[]"}
COLUMNS |= {"flags": "boolean[]", "ext": "json", "born": "date", "seen": "timestamp"}
WORDS = ["a", "b", "ab", "", "é", 'say "hi", \\ ]', "null"]
START_MS = 1_700_000_000_000
PATHS = ["$.os", "$.n", "$.geo.city", "$.geo.zip", '$."http.method"', "$.rare", "$.absent", "$.geo", "$.list[0]"]
NUMBER_PATHS = ["$.n", "$.geo.zip", "$.rare", "$.absent"]


def events(draw, first, count):
    def some(*values):
        return None if draw.random() < 0.1 else draw.choice(values)

    def array(*values):
        return some([some(*values) for _ in range(draw.randint(0, 3))])

    numbers = draw.choice([[1, 2, 12, -3], [1, 2.5, 12.0, 12], [1, "2", "x", 2.5, True], [12]])
    has_many_paths = draw.random() < 0.3
    for row in range(first, first + count):
        ext = {"os": some(*WORDS), "n": some(*numbers), "http.method": some("GET", "PUT"), "list": array(1, 2)}
        ext |= {"geo": some({"city": some(*WORDS), "zip": some(*numbers)}, {}, "nowhere")}
        ext |= {"rare": draw.choice(numbers)} if draw.random() < 0.005 else {}
        ext |= {f"key{draw.randrange(500)}": 1} if has_many_paths else {}
        members = draw.sample(list(ext.items()), len(ext) - draw.randint(0, 1))
        yield {
            "__time": START_MS + row * 50, "id": row, "k": some(0, 1, 2, 9), "tags": array(*WORDS),
            "sizes": array(-3, 0, 2, 9, 10, 2**40), "prices": array(-1.5, 0.0, 2.0, 10.25), "flags": array(True, False),
            "ext": some(dict(members)), "born": some("1969-12-31", "1990-05-17", "2000-02-29"),
            "seen": some("2026-01-01T00:00:00.123", "1999-12-31T23:59:59"),
        }  # fmt: skip


def quoted(word):
    return plain(f"'{word}'")


class Queries:
    def __init__(self, draw):
        self.draw = draw

    def one(self, *choices):
        return self.draw.choice(choices)()

    def element(self, column):
        values = {"tags": [f"'{it}'" for it in WORDS], "sizes": [-3, 2, 9, 10], "prices": [-1.5, 2.0, 10.25]}
        return plain(self.draw.choice(values.get(column, ["TRUE", "FALSE"])))

    def written_array(self, column):
        return both("ARRAY[{}, {}]", self.element(column), self.element(column))

    def array(self, column):
        unless_null = "CASE WHEN {0} IS NOT NULL THEN %s END"
        it, element, written = plain(column), self.element(column), self.written_array(column)
        return self.one(
            *[lambda: it] * 5,
            lambda: both("ARRAY_APPEND({}, {})", it, element, duckdb_form=unless_null % "list_append({0}, {1})"),
            lambda: both("ARRAY_PREPEND({1}, {0})", it, element, duckdb_form=unless_null % "list_prepend({1}, {0})"),
            lambda: both("ARRAY_CONCAT({}, {})", it, written, duckdb_form=unless_null % "list_concat({0}, {1})"),
            lambda: both("ARRAY_SLICE({}, 1)", it, duckdb_form="CASE WHEN len({0}) > 0 THEN {0}[2:] END"),
            lambda: both("COALESCE({}, {})", it, written),
        )

    def column(self):
        return self.draw.choice(["tags", "tags", "sizes", "prices", "flags"])

    def json_text(self, paths=PATHS):
        is_scalar = "json_type(ext, {0}) NOT IN ('OBJECT', 'ARRAY')"
        form = f"CASE WHEN {is_scalar} THEN json_extract_string(ext, {{0}}) END"
        return both("JSON_VALUE(ext, {})", quoted(self.draw.choice(paths)), duckdb_form=form)

    def json_number(self):
        ours, theirs = self.json_text(NUMBER_PATHS)
        double = f"TRY_CAST(replace({theirs}, 'true', '1') AS DOUBLE)"
        return self.one(
            lambda: (f"{ours[:-1]} RETURNING DOUBLE)", double),
            lambda: (f"{ours[:-1]} RETURNING BIGINT)", f"CAST(trunc({double}) AS BIGINT)"),
        )

    def number(self):
        column = self.column()
        return self.one(
            self.json_number,
            self.json_number,
            lambda: both("ARRAY_LENGTH({})", self.array(column), duckdb_form="len({})"),
            lambda: both("ARRAY_OFFSET({}, 0)", self.array("sizes"), duckdb_form="({})[1]"),
            lambda: both("ARRAY_ORDINAL_OF({}, {})", self.array(column), self.element(column), duckdb_form="list_position({}, {})"),
            lambda: plain("k"),
        )

    def value(self):
        return self.one(
            self.json_text,
            self.json_text,
            self.number,
            lambda: self.array(self.column()),
            lambda: both("ARRAY_ORDINAL({}, 2)", self.array(self.column()), duckdb_form="({})[2]"),
            lambda: plain(self.draw.choice(["born", "seen", "EXTRACT(YEAR FROM born)"])),
        )

    def condition(self):
        column, sign = self.column(), plain(self.draw.choice(["=", "<>", "<", ">="]))
        array, written = self.array(column), self.written_array(column)

        def with_number():
            ours, theirs = self.json_text(NUMBER_PATHS)
            return both("{} > 2", (ours, f"TRY_CAST(replace({theirs}, 'true', '1') AS DOUBLE)"))

        def with_text():
            value, text = self.json_text(), self.draw.choice([*WORDS, "12", "2.5", "GET"])
            # Two numbers are ordered by their values.
            is_ordered = text in ("12", "2.5") and sign[0] in ("<", ">=")
            form = f"COALESCE(TRY_CAST({{0}} AS DOUBLE) {{1}} {text}, {{0}} {{1}} {{2}})" if is_ordered else "{0} {1} {2}"
            return both("{} {} {}", value, sign, quoted(text), duckdb_form=form)

        return self.one(
            lambda: both("ARRAY_CONTAINS({}, {})", array, self.element(column), duckdb_form="list_contains({}, {})"),
            lambda: both("ARRAY_CONTAINS({}, {})", array, written, duckdb_form="list_has_all({}, {})"),
            lambda: both("ARRAY_OVERLAP({}, {})", array, written, duckdb_form="list_has_any({}, {})"),
            lambda: both("{} = {}", array, written),
            with_text,
            lambda: both("{} {} 2", self.number(), sign),
            lambda: both("{} IS NULL", self.value()),
            lambda: both("born {} DATE '1990-05-17' OR seen < TIMESTAMP '2000-01-01 00:00:00'", sign),
            lambda: both("NOT ({})", self.condition()),
            lambda: both("({}) AND ({})", self.condition(), self.condition()),
            with_number,
            lambda: plain("TRUE"),
        )

    def aggregate(self):
        return self.one(
            lambda: plain("COUNT(*)"),
            lambda: both(self.draw.choice(["SUM({})", "MIN({})", "MAX({})", "AVG({})"]), self.number()),
            lambda: both(self.draw.choice(["COUNT({})", "COUNT(DISTINCT {})"]), self.value()),
            lambda: both("COUNT(*) FILTER (WHERE {})", self.condition()),
            lambda: both("ARRAY_AGG(DISTINCT {})", self.json_text(), duckdb_form="list_sort(list(DISTINCT {}), 'ASC', 'NULLS FIRST')"),
        )

    def query(self):
        column, where = self.column(), self.condition()
        unnested = both("T CROSS JOIN UNNEST({}) AS u(x)", self.array(column))
        on_x = self.one(
            lambda: plain("TRUE"),
            lambda: both("x IN ({}, {})", self.element(column), self.element(column)),
            lambda: both("x <> {} OR k = 1", self.element(column)),
        )
        return self.one(
            lambda: both("SELECT {}, {}, {} FROM T WHERE {} GROUP BY 1", self.value(), self.aggregate(), self.aggregate(), where),
            lambda: both("SELECT {}, {} FROM T WHERE {}", self.aggregate(), self.aggregate(), where),
            lambda: both("SELECT id, {}, {} FROM T WHERE {} ORDER BY id DESC LIMIT 50", self.value(), self.value(), where),
            lambda: both("SELECT x, {} FROM {} WHERE ({}) AND ({}) GROUP BY 1", self.aggregate(), unnested, where, on_x),
            lambda: both("SELECT {}, COUNT(DISTINCT x), MAX(x), COUNT(*) FROM {} WHERE {} GROUP BY 1", self.value(), unnested, on_x),
            lambda: both("SELECT id, x FROM {} WHERE id % 97 = 0 AND ({}) AND ({})", unnested, where, on_x),
            lambda: both("SELECT ARRAY_AGG({} ORDER BY id) FROM T WHERE id % 499 = 0", self.number()),
            lambda: plain("SELECT x, COUNT(*) FROM T, UNNEST(tags) AS u(x) GROUP BY 1"),
        )


def check(checker, draw, count):
    summaries = [{"by": ["tags", "born"], "aggregates": ["COUNT(*)", "SUM(k)"]}]
    summaries += [{"by": ["JSON_VALUE(ext, '$.os')"], "aggregates": ["SUM(JSON_VALUE(ext, '$.n' RETURNING DOUBLE))"]}]
    summaries += [{"sort_by": ["k"], "columns": ["ext", "sizes"]}]
    table = checker.table(COLUMNS, chunk="2s", indexes=["tags"], summaries=summaries)
    queries, first = Queries(draw), 0

    def compare(phase, asked=table):
        def query():
            ours, theirs = (sql.replace("FROM T", f"FROM {it.name}") for sql, it in zip(queries.query(), [asked, table]))
            return Query(ours, theirs, {"summaries": draw.random() < 0.7})

        checker.compare(phase, (query() for _ in range(count // 5)))

    for size, is_streamed in (2500, False), (300, False), (2500, True), (1500, False), (2000, True), (2500, False):
        add = table.stream if is_streamed else table.load
        add(events(draw, first, size))
        first += size
    compare("fresh")
    table.wait_for_handoff()
    table.settle()
    compare("compacted")

    ours = "ARRAY_CONTAINS(tags, 'ab') AND JSON_VALUE(ext, '$.geo.city') = 'a'"
    table.delete((ours, "list_contains(tags, 'ab') AND json_extract_string(ext, '$.geo.city') = 'a'"))
    compare("erased")
    table.make_cold("1d")
    compare("in deep storage")

    file = checker.cluster.folder / "rows.parquet"
    checker.cluster.run("export", f"SELECT * FROM {table.name}", file)
    columns = ", ".join(name for name in COLUMNS if name != "ext")
    missing = f"SELECT {columns} FROM {table.name} EXCEPT ALL SELECT {columns} FROM '{file}'"
    assert not checker.oracle.execute(missing).fetchall(), "the export differs"
    copy = Table(checker.cluster, None, COLUMNS)
    checker.cluster.run("load", copy.name, file)
    compare("exported and loaded", copy)


def measure(cluster, _, rows):
    """Each row has 12 attributes as JSON, of which 5 are declared columns too, and two arrays of three tags."""
    declared = {"service": "string", "route": "string", "status": "long", "millis": "double", "user_id": "long"}
    columns = declared | {"user_text": "string", "ext": "json", "tags": "string[]", "rare_tags": "string[]"}
    table = Table(cluster, None, columns, tuning="off", replicas=1)
    file = cluster.folder / "rows.parquet"
    draw = lambda salt, among: f"CAST(hash(i, {salt}) % {among} AS BIGINT)"  # noqa: E731
    others = ", ".join(f"'other{n}': 'value' || {draw(10 + n, 50)}" for n in range(7))
    tags = lambda among: "[" + ", ".join(f"'tag' || {draw(20 + n, among)}" for n in range(3)) + "]"  # noqa: E731
    duckdb.execute(f"""COPY (
        SELECT *, CAST(user_id AS VARCHAR) AS user_text, {{{", ".join(f"'{name}': {name}" for name in declared)}, {others}}} AS ext,
            {tags(10)} AS tags, {tags(1000)} AS rare_tags
        FROM (SELECT i, {START_MS} + i * 10 AS __time, 'service' || {draw(1, 40)} AS service, '/v1/' || {draw(2, 2000)} AS route,
            200 + 100 * {draw(3, 4)} AS status, {draw(4, 100_000)} / 100 AS millis, {draw(5, 1_000_000)} AS user_id
            FROM range({rows}) r(i))) TO '{file}'""")
    cluster.run("load", table.name, file)
    table.settle()

    def milliseconds(sql):
        """The medians of the time until the answer, and of the data nodes' CPU time. Also the answer."""

        def once():
            start, reply = time.perf_counter(), cluster.ask(sql.replace("FROM T", f"FROM {table.name}"), cache=False)
            assert "rows" in reply, reply
            return (time.perf_counter() - start) * 1000, reply["stats"]["cpu_us"] / 1000, reply["rows"]

        runs = [once() for _ in range(1 if once()[0] > 2000 else 15)]
        return statistics.median(run[0] for run in runs), statistics.median(run[1] for run in runs), runs[0][2]

    def beside_declared(form, value):
        in_json = {name: value(name, DUCKDB_TYPES[kind]) for name, kind in declared.items()}
        in_json["user_text"] = value("user_id", "VARCHAR")
        columns, paths = (milliseconds(form.format(**names)) for names in ({name: name for name in in_json}, in_json))
        if "LIMIT" not in form and "GROUP" not in form:
            assert columns[2] == paths[2], f"{form} gives {columns[2]} and {paths[2]}"
        ratios = f"{paths[0] / columns[0]:.2f} {paths[1] / columns[1]:.2f}"
        print(f"{columns[0]:.1f} {paths[0]:.1f} {ratios} {form.removeprefix('SELECT ')}", flush=True)

    forms = [
        "SELECT COUNT(*) FROM T WHERE {service} = 'service7'",
        "SELECT COUNT(*) FROM T WHERE {status} >= 500 AND {millis} > 900",
        "SELECT COUNT(*) FROM T WHERE {user_id} = 4242",
        "SELECT COUNT(*) FROM T WHERE {route} LIKE '%99%'",
        "SELECT {service}, COUNT(*), AVG({millis}) FROM T GROUP BY 1",
        "SELECT {route}, SUM({millis}) FROM T WHERE {status} = 200 GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
        "SELECT {user_id}, COUNT(*) FROM T GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
        "SELECT TIME_FLOOR(__time, 'PT1H'), {status}, APPROX_COUNT_DISTINCT({user_id}) FROM T GROUP BY 1, 2",
    ]
    # Without RETURNING these two would compare strings, which is another question.
    ordering_forms = ["SELECT MAX({millis}), MIN({user_id}) FROM T", "SELECT __time, {route} FROM T ORDER BY {user_id} DESC LIMIT 10"]
    print("Milliseconds on declared columns, those on JSON_VALUE with RETURNING, their ratio, and that of CPU time")
    for form in forms + ordering_forms:
        beside_declared(form, lambda name, kind: f"JSON_VALUE(ext, '$.{name}' RETURNING {kind})")
    print("The same without RETURNING, where the user's id is a string, and so also beside a declared string")
    for form in forms + [form.replace("user_id", "user_text") for form in forms[-2:]]:
        beside_declared(form, lambda name, _: f"JSON_VALUE(ext, '$.{name}')")
    print("A path that no row has, one that is parsed from the JSON, and arrays")
    for sql in [
        "SELECT COUNT(*) FROM T WHERE JSON_VALUE(ext, '$.absent') = 'x'",
        "SELECT COUNT(*) FROM T WHERE JSON_VALUE(JSON_QUERY(ext, '$'), '$.service') = 'service7'",
    ] + [
        form.format(column)
        for column in ("tags", "rare_tags")
        for form in (
            "SELECT COUNT(*) FROM T WHERE ARRAY_CONTAINS({}, 'tag7')",
            "SELECT x, COUNT(*) FROM T, UNNEST({}) AS u(x) GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
            "SELECT x, service, AVG(millis) FROM T, UNNEST({}) AS u(x) GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10",
        )
    ]:
        print(f"{milliseconds(sql)[0]:.1f} {sql.removeprefix('SELECT ')}", flush=True)
    size = cluster.ask(f"SELECT SUM(size) FROM sys.segments WHERE table_name = '{table.name}'")["rows"][0][0]
    print(f"{size / rows:.1f} bytes a row")
