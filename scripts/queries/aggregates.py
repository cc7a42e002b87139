"""Filters, groups, top-N, windows and estimates, on a table with summaries, second copies, samples and cold rows.

The table is changed between the queries: by loads, late events, deletions and a replacement. Queries are drawn to be
near to what a summary serves, and are often asked again with another window, since reuse is where answers can go wrong.
An estimate must equal the weighted sums over the very rows that its reply says were sampled (docs/reference/estimates.md).
"""

import base64
import datetime
import itertools

from .harness import Query, both, expand, plain

# Thresholds so low that a hundred thousand rows are compacted, summarised, sampled, tuned and grouped in partitions.
SETTINGS = """--threads 2 --file-rows 20000 --fan-in 3 --summary-rows 300 --seal-lag 1s --seal-rows 1000 --node-memory 1MiB
    --backfill-cpu-percent 100 --tuning-rows 10000 --tuning-patience 0s --release-delay 1s"""
COLUMNS = {"id": "long", "country": "string", "device": "string", "status": "long", "won": "boolean"}
COLUMNS |= {"user_id": "long", "path": "string", "cost": "long", "price": "double", "token": "string"}
SUMMARIES = [
    {"by": ["country", "device"], "aggregates": ["SUM(cost)", "SUM(price)", "MIN(price)", "MAX(cost)", "COUNT(path)"]},
    {"by": ["country"], "aggregates": ["STDDEV(cost)", "VAR_POP(price)", "CORR(cost, price)", "LATEST(path)"]},
    {"by": ["status >= 500", "won"], "aggregates": ["SUM(cost * 2)", "COUNT(*) FILTER (WHERE cost > 20)", "SUM(cost)"]},
    {"by": ["status", "country"], "aggregates": ["SUM(cost)", "MAX(price)", "MAX(__time)"], "where": "device = 'phone'"},
    {"aggregates": ["SUM(cost)", "SUM(price)", "MIN(cost)", "MIN(__time)"]},
    {"sort_by": ["user_id"], "columns": ["cost", "country", "id"]},
    {"cluster_by": ["country", "status", "device", "won"], "sort_by": ["path"], "columns": ["cost", "price", "user_id"]},
    {"cluster_by": ["cost", "user_id", "price"], "columns": ["__time", "country", "device", "id", "path", "status", "won"]},
]
SAMPLES = {"weights": [{"column": "cost", "scale": 64}], "orders": [{"sort_by": ["country"]}]}
COUNTRIES = ["DE", "DE", "DE", "US", "US", "FR", "de", "", "日本", None]
DEVICES = ["phone", "phone", "tablet", "tv", None]
STATUSES = [200, 200, 200, 404, 500, 503, None]
USERS, PATHS = 50_000, 3_000
# The rows span a month's end, a leap day, and the days on which America and Europe change their clocks.
START, DAYS = datetime.datetime(2024, 2, 25), 40
ZONES = ["America/New_York", "Europe/Berlin", "Asia/Kolkata"]
LOADED_ROWS = 25_000
# Random bytes in each row. They make most files larger than 1 MiB, so that cold ones are read by ranges and not whole.
TOKEN_BYTES = 120
# The first batch is enough for a seal, and the second stays in the tail.
STREAMED_ROWS = [1_500, 300]
EPOCH, MILLISECOND = datetime.datetime(1970, 1, 1), datetime.timedelta(milliseconds=1)
UNITS_MS = [1, 1_000, 60_000, 3_600_000, 86_400_000]
SIGNS = ["=", "<>", "<", "<=", ">", ">="]

# For `expand`. All doubles are multiples of a quarter, so that sums are exact in any order.
GRAMMAR = {
    "country": ["'DE'", "'US'", "'FR'", "''", "'日本'", "'nowhere'"],
    "device": ["'phone'", "'phone'", "'tv'", "'tablet'"],
    "sign": SIGNS,
    "not": ["", "", "NOT"],
    "small": ["0", "1", "2", "5", "20", "21", "-3", "500"],
    "summarised condition": [
        "country <sign> <country>",
        "country <not> IN (<country>, <country>)",
        "country <not> IN (<country>, NULL)",
        "device = 'phone'",
        "device <sign> <device>",
        "country IS <not> NULL",
        "LOWER(country) = 'de'",
        "status >= 500",
        "status <sign> 500",
        "<not> won",
        "won IS <not> TRUE",
        "country <not> LIKE '%E'",
        "(<summarised condition>) OR (<summarised condition>)",
        "NOT (<summarised condition>)",
    ],
    "condition": [
        *["<summarised condition>"] * 4,
        "<long> <sign> <small>",
        "<long> <sign> <long>",
        "<double> <sign> <small>.25",
        "<long> <sign> <small>.5",
        "<long> <not> BETWEEN <small> AND <small>",
        "<long> IS <not> DISTINCT FROM <long>",
        "<string> IS <not> NULL",
        "<string> <sign> <string>",
        "<string> <not> LIKE '%1_'",
        "path <not> LIKE '/p/<small>%'",
        "user_id <sign> <small>",
        "token <sign> 'M'",
        "user_id <not> IN (<small>, <small>, 49999)",
        ("(country, status) <not> IN ((<country>, 200), (<country>, 500))", "{0} (country = {1} AND status = 200 OR country = {2} AND status = 500)"),
        ("(status, cost) <= (404, <small>)", "status < 404 OR status = 404 AND cost <= {0}"),
        ("REGEXP_LIKE(path, '\\d<small>$')", "regexp_matches(path, '\\d{0}$')"),
        "<time part> <sign> <small>",
        "<bucket> <sign> <time>",
        "<bucket> <not> BETWEEN <time> AND <time>",
        "<shifted time> <sign> <time>",
        "<long> <not> IN (<long>, <small>, NULL)",
        "<double> <not> IN (<small>, 2.25)",
        "(<condition>) <sign> (<condition>)",
        "(<condition>) IS <not> FALSE",
        "(<condition>) IS <not> NULL",
        "CASE WHEN <condition> THEN <condition> ELSE <condition> END",
        "COALESCE(<condition>, <condition>)",
        "(<condition>) AND (<condition>)",
        "(<condition>) OR (<condition>)",
        "NOT (<condition>)",
    ],
    "long": [
        *["cost", "status", "user_id"] * 3,
        "cost * 2",
        "(<long> + <long>)",
        "(<long> - (<small>))",
        "(<long> / 7)",
        "(<long> % 5)",
        "(<long> % 1)",
        "(<long> * 0)",
        "(-(<long>))",
        "LEAST(<long>, <small>)",
        "CASE <long> WHEN <small> THEN <long> WHEN 200 THEN NULL ELSE <long> END",
        "ABS(<long>)",
        "LENGTH(<string>)",
        "COALESCE(<long>, <small>)",
        "NULLIF(<long>, <small>)",
        "GREATEST(<long>, <long>)",
        "CASE WHEN <condition> THEN <long> END",
        ("CAST(price AS BIGINT)", "CAST(trunc(price) AS BIGINT)"),
    ],
    "double": [*["price"] * 4, "(<double> + <long>)", "price * 2", "FLOOR(<double>)", "CEIL(<double>)", "ABS(<double>)", "(<double> * 0)", "COALESCE(<double>, 0)"],
    "string": [
        *["country", "device", "path"] * 2,
        "UPPER(<string>)",
        "COALESCE(<string>, 'none')",
        "(country || '/' || device)",
        "CAST(status AS VARCHAR)",
        ("SUBSTRING(<string>, 2, 4)", "NULLIF(SUBSTRING({0}, 2, 4), '')"),
        "CASE WHEN <condition> THEN <string> ELSE 'other' END",
    ],
    "shifted time": ["__time + INTERVAL '90' MINUTE", "__time - INTERVAL '1' MONTH", "CAST(__time AS DATE)"],
    "number": ["<long>", "<long>", "<double>"],
    "time part": [
        "EXTRACT(HOUR FROM __time)",
        "EXTRACT(ISODOW FROM __time)",
        "EXTRACT(DAY FROM __time)",
        *[(f"TIME_EXTRACT(__time, 'HOUR', '{zone}')", f"hour_{place}") for place, zone in enumerate(ZONES)],
    ],
    "bucket": [
        *[f"DATE_TRUNC('{unit}', __time)" for unit in ["hour", "day", "day", "week", "month"]],
        ("TIME_FLOOR(__time, 'PT30M')", "epoch_ms(epoch_ms(__time) / 1800000 * 1800000)"),
        ("TIME_FLOOR(__time, 'P3D')", "epoch_ms(epoch_ms(__time) / 259200000 * 259200000)"),
        ("TIME_FLOOR(TIME_SHIFT(__time, 'PT90M', 1), 'P1D')", "DATE_TRUNC('day', __time + INTERVAL 90 MINUTE)"),
        *[(f"TIME_FLOOR(__time, 'P1D', NULL, '{zone}')", f"day_{place}") for place, zone in enumerate(ZONES)],
    ],
    "summarised key": ["country", "country", "device", "won", "status", "status >= 500", "UPPER(country)", "<bucket>", "<bucket>", "<time part>"],
    "key": ["<summarised key>", "<summarised key>", "(<long> % 11)", "LEFT(<string>, 4)", "(<condition>)", "FLOOR(price / 8)"],
    "large key": ["user_id", "user_id", "id", "user_id / 2", "path || country", "CAST(user_id AS VARCHAR)", "user_id + price"],
    "summarised total": ["COUNT(*)", "COUNT(*)", "SUM(cost)", "SUM(cost)", "SUM(price)", "MIN(price)", "MAX(cost)", "COUNT(cost)", "COUNT(path)",
        "SUM(cost * 2)", "COUNT(*) FILTER (WHERE cost > 20)", "COUNT(DISTINCT country)", "SUM(cost) FILTER (WHERE <summarised condition>)", "MAX(status)"],
    # A total is a number that both sides compute exactly, so that rows can be ordered by it.
    "total": [
        "<summarised total>",
        "SUM(<number>)",
        "MIN(<number>)",
        "MAX(<number>)",
        "COUNT(<string>)",
        "COUNT(DISTINCT <long>)",
        "COUNT(DISTINCT <string>)",
        "SUM(<long>) FILTER (WHERE <condition>)",
        "COUNT(*) FILTER (WHERE <window>)",
        "COUNT(DISTINCT user_id) FILTER (WHERE <condition>)",
        "SUM(cost) - COUNT(*)",
    ],
    "summarised aggregate": [*["<summarised total>"] * 6, "AVG(cost)", "AVG(price)", "MAX(__time)", "MIN(__time)",
        "MEDIAN(status)", "STDDEV_POP(cost)", "VARIANCE(price)", ("CORR(cost, price) + 2", "NULLIF(CORR(cost, price), 'NaN') + 2"), ("LATEST(path)", "FIRST(path ORDER BY __time DESC, path DESC NULLS LAST)"),
        ("LATEST(status)", "FIRST(status ORDER BY __time DESC, status DESC NULLS LAST)")],
    # A covariance that is all but zero has no digits to compare, so it is moved away from there.
    "statistic": ["STDDEV(<number>)", "VAR_POP(<number>) FILTER (WHERE <condition>)", ("VARIANCE(price + 1e15)", "VARIANCE(price)"),
        "ABS(COVAR_POP(price, status)) + 1", "ABS(COVAR_SAMP(cost, price)) + 1000", "MEDIAN(<long>) FILTER (WHERE <condition>)",
        "PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY <number>)", "PERCENTILE_CONT(0.125) WITHIN GROUP (ORDER BY <number> DESC)"],
    "picked": [
        ("EARLIEST(<string>)", "FIRST({0} ORDER BY __time, {0} NULLS LAST)"),
        ("LATEST(<number>) IGNORE NULLS", "FIRST({0} ORDER BY __time DESC, {0} DESC) FILTER (WHERE {0} IS NOT NULL)"),
        ("LATEST_BY(<string>, cost)", "FIRST({0} ORDER BY cost DESC, {0} DESC NULLS LAST) FILTER (WHERE cost IS NOT NULL)"),
    ],
    "aggregate": [*["<total>"] * 8, "AVG(<number>)", "MIN(<string>)", "MAX(<string>)", "BOOL_OR(<condition>)", "BOOL_AND(won)", "SUM(DISTINCT status)", "BIT_OR(status)",
        ("LATEST_BY(<long>, MILLIS_TO_TIMESTAMP(id))", "arg_max_null({0}, id)"), "MEDIAN(<double>)", "COUNT(DISTINCT <bucket>)", *["<statistic>", "<picked>"] * 2],
    "direction": ["DESC", "DESC", "ASC", "DESC NULLS FIRST", "ASC NULLS LAST"],
    "limit": ["LIMIT 1", "LIMIT 10", "LIMIT 100", "LIMIT 10 OFFSET 25"],
    "summarised filter": ["TRUE", "<summarised condition>", "<summarised condition>"],
    "join": ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"],
    "totals": ["(SELECT country AS k, <total> AS total FROM T WHERE W AND (<summarised filter>) GROUP BY 1)"],
    "test of totals": ["TRUE", "a.total <sign> b.total", "b.k IS <not> NULL", "a.k <sign> <country>", "COALESCE(b.total, 0) <sign> <small>", "a.k = 'DE' OR b.total > 9"],
    "set operator": ["UNION ALL", "UNION", "INTERSECT", "EXCEPT"],
    "filter": ["TRUE", "<condition>", "<condition>"],
    "frame": ["", "ROWS 2 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING", "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING"],
    # In a query, `T` is the table and `W` the window of time. One that has ORDER BY settles the order of all its rows.
    "query": [
        *["SELECT <summarised aggregate>, <summarised aggregate> FROM T WHERE W AND (<summarised filter>)"] * 2,
        *["SELECT <summarised key>, <summarised aggregate> FROM T WHERE W AND (<summarised filter>) GROUP BY 1"] * 4,
        *["SELECT <summarised key>, <summarised key>, <summarised aggregate> FROM T WHERE W AND (<summarised filter>) GROUP BY 1, 2"] * 2,
        "SELECT <summarised key>, <summarised total> FROM T WHERE W AND (<summarised filter>) GROUP BY 1 ORDER BY 2 <direction>, 1 <limit>",
        "SELECT country, device, GROUPING(country, device), <summarised aggregate> FROM T WHERE W AND (<summarised filter>) GROUP BY CUBE (country, device)",
        "SELECT <aggregate>, <aggregate>, <aggregate> FROM T WHERE W AND (<filter>)",
        "SELECT <key>, <aggregate>, <aggregate> FROM T WHERE W AND (<filter>) GROUP BY 1",
        "SELECT <key>, <key>, <aggregate> FROM T WHERE W AND (<filter>) GROUP BY 1, 2 HAVING <total> <sign> <small>",
        "SELECT status, won, country, <aggregate> FROM T WHERE W AND (<filter>) GROUP BY ROLLUP (status, (won, country))",
        "SELECT DISTINCT <key>, <key> FROM T WHERE W AND (<filter>)",
        "SELECT <key>, <aggregate> FROM T WHERE W AND __draw >= <level> AND (<filter>) GROUP BY 1",
        "SELECT <large key>, <total>, <aggregate> FROM T WHERE W AND (<filter>) GROUP BY 1 ORDER BY 2 <direction>, 1 <limit>",
        "SELECT <large key>, <summarised total> FROM T WHERE W GROUP BY 1 ORDER BY 2 DESC, 1 <limit>",
        "SELECT <large key>, <key>, <total> FROM T WHERE W GROUP BY 1, 2 HAVING <total> <sign> <small> ORDER BY 1 <direction>, 2 <limit>",
        "SELECT n, COUNT(*), MAX(k), SUM(total) FROM (SELECT <large key> AS k, COUNT(*) AS n, <total> AS total FROM T WHERE W AND (<filter>) GROUP BY 1) GROUP BY 1",
        "SELECT <summarised key>, COUNT(DISTINCT <large key>), <summarised total> FROM T WHERE W GROUP BY 1",
        "SELECT k, SUM(total) OVER (ORDER BY k <frame>), RANK() OVER (ORDER BY total <direction>) FROM (SELECT <key> AS k, <total> AS total FROM T WHERE W GROUP BY 1) ORDER BY 1",
        "SELECT a.k, a.total, b.total FROM <totals> a <join> <totals> b ON a.k = b.k AND (<test of totals>) WHERE <test of totals>",
        "SELECT * FROM <totals> <set operator> SELECT * FROM <totals>",
        "SELECT * FROM (SELECT * FROM <totals> ORDER BY 2 <direction>, 1 LIMIT 3) WHERE k <sign> <country> ORDER BY 1",
        "SELECT * FROM (SELECT country, won, <summarised total> AS total FROM T WHERE W GROUP BY ROLLUP (country, won)) WHERE country IS <not> NULL OR total <sign> <small>",
        "SELECT <summarised key>, <total> FROM T WHERE W AND country <not> IN (SELECT k FROM <totals> WHERE total <sign> <small>) GROUP BY 1",
        "SELECT <summarised key>, COUNT(*) FROM T WHERE W AND cost <sign> (SELECT <total> FROM T WHERE <filter>) GROUP BY 1",
        "SELECT id, <number>, <string>, __time FROM T WHERE W AND (<filter>) ORDER BY 2 <direction>, 1 <limit>",
        "SELECT id, __time, cost, country FROM T WHERE W AND user_id <sign> <small> ORDER BY 2 <direction>, 1 <limit>",
    ],
    "level": ["3", "4", "6", "9"],
}  # fmt: skip
# Baton's aggregate of the value `{0}`, and its estimate from rows that each stand for `weight` rows.
ESTIMATES = [
    ("COUNT(*)", "COALESCE(SUM(weight), 0)"),
    ("COUNT({0})", "COALESCE(SUM(weight) FILTER (WHERE {0} IS NOT NULL), 0)"),
    ("SUM({0})", "SUM(weight * {0})"),
    ("AVG({0})", "CAST(SUM(weight * {0}) AS DOUBLE) / SUM(weight) FILTER (WHERE {0} IS NOT NULL)"),
]


def millis(time):
    return (time - EPOCH) // MILLISECOND


def events(draw, ids, count, start=START, days=DAYS):
    """Half of the rows come in a few busy hours, where summaries of minutes pay."""
    busy_hours = [draw.randrange(days * 24) for _ in range(2)]
    for number in itertools.islice(ids, count):
        hour = draw.choice([draw.choice(busy_hours), draw.randrange(days * 24)])
        time = millis(start) + hour * 3_600_000 + draw.randrange(3_600_000)
        cost = draw.choice([None, 0, draw.randint(-30, 60), draw.randint(0, 60), int(draw.paretovariate(0.8)) % 10**6])
        yield {
            "__time": time - time % draw.choice(UNITS_MS[:4]), "id": number, "country": draw.choice(COUNTRIES),
            "device": draw.choice(DEVICES), "status": draw.choice(STATUSES), "won": draw.choice([True, False, None]),
            "user_id": draw.choice([None, draw.randrange(30), *[draw.randrange(USERS)] * 8]), "cost": cost,
            "path": draw.choice([None, *[f"/p/{draw.randrange(PATHS)}"] * 4]),
            "price": draw.choice([None, *[draw.randint(-40, 400) / 4] * 4]),
            "token": base64.b64encode(draw.randbytes(TOKEN_BYTES)).decode(),
        }  # fmt: skip


class Queries:
    def __init__(self, draw, table):
        self.draw, self.table, self.asked = draw, table, []
        self.grammar = GRAMMAR | {"window": self.window, "time": lambda: self.time(0, DAYS)}

    def expand(self, rule):
        return expand(self.grammar, self.draw, rule, 5)

    def time(self, first_day, last_day):
        time = millis(START) + self.draw.randrange(first_day * 86_400_000, last_day * 86_400_000)
        time = EPOCH + (time - time % self.draw.choice(UNITS_MS)) * MILLISECOND
        return f"TIMESTAMP '{time.isoformat(' ', 'milliseconds')}'"

    def window(self):
        start = f"__time {self.draw.choice(['>=', '>=', '>'])} {self.time(-2, DAYS // 2)}"
        end = f"__time {self.draw.choice(['<', '<', '<='])} {self.time(DAYS // 3, DAYS + 2)}"
        return self.draw.choice(["TRUE", start, end, *[f"{start} AND {end}"] * 4, f"NOT ({start} AND {end})"])

    def exact(self):
        is_repeat = self.asked and self.draw.random() < 0.3
        form = self.draw.choice(self.asked[-30:]) if is_repeat else self.expand("query")
        self.asked.append(form)
        window = self.window()
        ours, theirs = (
            text.replace("WHERE W", f"WHERE {window}").replace("FROM T ", f"FROM {table} ")
            for text, table in zip(form, [self.table.name, "oracle"])
        )
        options = {"cache": self.draw.random() < 0.8, "summaries": self.draw.random() < 0.9}
        # Some expressions need more than the little memory that a scan has here.
        return Query(ours, theirs, options, is_ordered=" ORDER BY " in ours, refusals=("too_large",))

    def estimate(self):
        (ours, theirs), value = self.draw.choice(ESTIMATES), self.draw.choice(["cost", "price", "status", "(cost + 1)"])
        key, where = self.expand("key"), both("{} AND ({})", plain(self.window()), self.expand("filter"))

        def from_the_same_rows(reply):
            [sample] = reply["estimate"]["samples"] if not reply["exact"] else [{"level": 0, "weights": []}]
            rows = f"SELECT *, 1 << needed AS weight FROM (SELECT *, {needed_draw(sample)} AS needed FROM oracle)"
            return f"SELECT {key[1]}, {theirs.format(value)} FROM ({rows}) WHERE __draw >= needed AND {where[1]} GROUP BY 1"

        sql = f"SELECT {key[0]}, {ours.format(value)} FROM {self.table.name} WHERE {where[0]} GROUP BY 1"
        options = {"estimate": True, "estimate_rows": self.draw.choice([500, 4_000, 30_000])}
        # A query whose condition a scan cannot check has no estimate.
        return Query(sql, from_the_same_rows, options, refusals=("not_estimable",))

    def some(self, count):
        return (self.estimate() if self.draw.random() < 0.1 else self.exact() for _ in range(count))


def needed_draw(sample):
    """The least draw with which a sample keeps a row, as docs/concepts/samples.md defines it."""
    weights = [
        f"CAST(ceil(log2(greatest(abs({weight['column']}) / 2.0 ** {weight['scale_log2']}, 1))) AS BIGINT)"
        for weight in sample["weights"]
    ]
    needed = f"{sample['level']} - greatest({', '.join(['0', *weights])})"
    # An interval without an end reaches the year +10000, whose sign DuckDB does not read.
    ends = [(it["from"], it["to"].lstrip("+")) for it in sample.get("intervals", [])]
    intervals = [f"__time >= TIMESTAMP '{start}' AND __time < TIMESTAMP '{end}'" for start, end in ends]
    return f"CASE WHEN ({' OR '.join(intervals) or 'TRUE'}) AND {needed} >= 3 THEN {needed} ELSE 0 END"


def refresh_oracle(checker, table):
    """Makes DuckDB's table `oracle`: the rows, with the draws that Baton gave them, and with their times in each zone."""
    draws = checker.cluster.folder / "draws.parquet"
    draws.unlink(missing_ok=True)
    checker.cluster.run("export", f"SELECT id, __draw FROM {table.name}", draws)
    local_times = []
    for place, zone in enumerate(ZONES):
        local = f"timezone('{zone}', timezone('UTC', __time))"
        midnight = f"timezone('UTC', timezone('{zone}', CAST(date_trunc('day', {local}) AS TIMESTAMP)))"
        local_times += [f"hour({local}) AS hour_{place}", f"{midnight} AS day_{place}"]
    rows = f"{table.name} LEFT JOIN '{draws}' USING (id)"
    checker.oracle.execute(f"CREATE OR REPLACE TABLE oracle AS SELECT *, {', '.join(local_times)} FROM {rows}")


def check(checker, draw, count):
    layout = {"sort_by": draw.choice([["country"], ["device", "status"], []]), "indexes": ["path"], "chunk": "1d"}
    table = checker.table(COLUMNS, summaries=SUMMARIES, samples=SAMPLES, **layout)
    ids, queries = itertools.count(), Queries(draw, table)
    replaced = START + datetime.timedelta(days=draw.randrange(DAYS - 3))
    days_since_the_middle = (datetime.datetime.now() - START).days - DAYS // 2

    def load():
        for _ in range(3):
            table.load(events(draw, ids, LOADED_ROWS))

    def stream():
        for rows, partition in zip(STREAMED_ROWS, draw.sample(range(4), 2)):
            table.stream(events(draw, ids, rows), partition)

    def erase():
        table.delete(plain(f"user_id = {draw.randrange(30)}"))

    def replace():
        table.replace(replaced, replaced + datetime.timedelta(days=3), events(draw, ids, 4_000, replaced, days=3))

    phases = {
        "loaded": [load],
        "summarised": [table.settle],
        "with late events": [stream],
        "after a deletion": [erase],
        "after a replacement": [replace, stream],
        "half cold": [lambda: table.make_cold(f"{days_since_the_middle}d")],
        "cold": [lambda: table.make_cold("1d")],
        "cold, and changed": [stream, erase],
    }
    for phase, changes in phases.items():
        for change in changes:
            change()
        refresh_oracle(checker, table)
        checker.compare(phase, queries.some(count // len(phases)))
