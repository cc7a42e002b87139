"""What dashboards and analysts write: local times, series, funnels, first rows and picked values, under joins, zones and row filters.

The rows lie around a change of the clocks, and many have equal times. DuckDB gets the times in UTC, and macros for the zones.
"""

import datetime
import random
from typing import Any

from .harness import Checker, Query, Table, expand

SETTINGS = "--servers 2 --ingesters 1 --threads 2 --summary-rows 300 --admin-token-file TOKEN_FILE"
COLUMNS = {"id": "long", "u": "long", "k": "long", "step": "string", "n": "long", "x": "double", "t": "timestamp", "url": "string"}
SUMMARY = {"by": ["k", "step"], "aggregates": ["SUM(n)"]}
# Europe's clocks skip an hour in these days, and Lord Howe's go back by half an hour.
START_MS, DAYS = int(datetime.datetime(2024, 3, 29, tzinfo=datetime.UTC).timestamp() * 1000), 10
ZONES = ["UTC", "Europe/Berlin", "Europe/London", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe"]
# A query runs in one of these. None repeats a time here, which DuckDB would read as the later instant.
QUERY_ZONES = ["UTC", "UTC", "Europe/Berlin", "Asia/Kathmandu"]
ROWS, STREAMED_ROWS, USERS = 3_000, 100, 150
# With a user for every two of so many rows, the groups are partitioned.
LARGE_ROWS = 1_200_000
ROW_FILTER = "k < 4"
MACROS = """
CREATE MACRO local(t, zone) AS timezone(zone, timezone('UTC', t));
CREATE MACRO instant(wall, zone) AS timezone('UTC', timezone(zone, wall::TIMESTAMP));
"""


def funnel(source: str) -> tuple[str, str]:
    """DuckDB tries every chain."""
    ours = f"SELECT e.u, FUNNEL(<interval>, <time>, <step>, <step>, <step>) AS steps FROM {source} GROUP BY 1"
    return ours, (
        """WITH r AS (SELECT e.u, {1} AS t, {2} AS a, {3} AS b, {4} AS c FROM {5})
        SELECT a.u, MAX(CASE WHEN c.t IS NOT NULL THEN 3 WHEN b.t IS NOT NULL THEN 2 WHEN a.a AND a.t IS NOT NULL THEN 1 ELSE 0 END) AS steps
        FROM r a LEFT JOIN r b ON b.u = a.u AND a.a AND b.b AND b.t > a.t AND b.t < a.t + {0}
        LEFT JOIN r c ON c.u = a.u AND c.c AND c.t > b.t AND c.t < a.t + {0} GROUP BY 1"""
    )


GRAMMAR: dict[str, Any] = {
    "query": [
        "SELECT <key>, <aggregate>, <aggregate> FROM <rows> GROUP BY 1",
        "SELECT <key>, <key>, COUNT(*), SUM(e.n) FROM <rows> GROUP BY 1, 2",
        "SELECT <key>, <key>, COUNT(*), SUM(e.n) FROM <rows> GROUP BY 1, 2",
        "SELECT e.k, <aggregate> FROM <rows> GROUP BY ROLLUP (e.k)",
        "SELECT steps, COUNT(*) FROM (<funnel>) f GROUP BY 1",
        "SELECT * FROM (<funnel>) f WHERE steps > 1 ORDER BY steps DESC, u LIMIT 20",
        "SELECT d.step, MAX(steps), SUM(steps) FROM (<funnel>) f LEFT JOIN $OTHER d ON d.id = f.u GROUP BY 1",
        "SELECT * FROM (<first rows>) f",
        "SELECT step, COUNT(*), SUM(n), COUNT(DISTINCT x) FROM (<first rows>) f WHERE n <> 1 GROUP BY 1",
        "SELECT d.step, SUM(f.id) FROM (<first rows>) f JOIN $OTHER d ON d.id = f.n GROUP BY 1",
        (
            """SELECT b, COUNT(id), SUM(n) FROM generate_series(<day>, <day>, INTERVAL '1' DAY) g(b)
            LEFT JOIN (SELECT e.__time, e.id, e.n FROM <rows>) r ON DATE_TRUNC('day', __time) = b GROUP BY 1""",
            """SELECT instant(b, $ZONE), COUNT(id), SUM(n) FROM generate_series({0}, {1}, INTERVAL '1' DAY) g(b)
            LEFT JOIN (SELECT e.__time, e.id, e.n FROM {2}) r ON DATE_TRUNC('day', local(__time, $ZONE)) = b GROUP BY 1""",
        ),
        (
            "SELECT * FROM generate_series(<day>, <day>, '90 minutes')",
            "FROM generate_series(instant({0}, $ZONE), instant({1}, $ZONE), INTERVAL '90 minutes')",
        ),
        (
            """SELECT b, COUNT(id), SUM(n), COUNT(*) FROM generate_series(<day>, <day>, INTERVAL '90 minutes') g(b)
            <join> $TABLE e ON <in bucket> GROUP BY 1""",
            """SELECT b, COUNT(id), SUM(n), COUNT(*) FROM generate_series(instant({0}, $ZONE), instant({1}, $ZONE), INTERVAL '90 minutes') g(b)
            {2} $TABLE e ON {3} GROUP BY 1""",
        ),
        "SELECT i, SUM(n) FROM (SELECT e.k, e.n FROM <rows>) r, generate_series(k, n, 2) g(i) GROUP BY 1",
    ],
    "join": ["JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"],
    "in bucket": [
        "__time >= b AND __time < b + INTERVAL '90 minutes'",
        "b <= __time AND b + INTERVAL '3' HOUR > __time AND <step>",
        "__time > b AND __time <= b + INTERVAL '45 minutes'",
        "__time BETWEEN b AND b + INTERVAL '45 minutes'",
        "__time >= b - INTERVAL '1 millisecond' AND __time < b + INTERVAL '45 minutes' AND e.t < __time",
        "DATE_TRUNC('minute', __time) = b",
    ],
    "funnel": [funnel("<rows>")],
    "first rows": [
        "SELECT e.id, e.step, e.n, e.x FROM <rows> QUALIFY ROW_NUMBER() OVER (PARTITION BY <partition> ORDER BY <order>, e.id) = 1",
        """SELECT id, step, n, x FROM (SELECT e.*, ROW_NUMBER() OVER (PARTITION BY <partition> ORDER BY <order>, <order>, e.id DESC) AS place
        FROM <rows>) r WHERE place <= 1""",
        "SELECT DISTINCT ON (e.k, e.u) e.id, e.step, e.n, e.x FROM <rows> ORDER BY e.k, e.u, <order>, e.id",
    ],
    "partition": ["e.u", "e.k, e.step", "<key>"],
    "order": ["e.__time DESC", "e.__time", "e.t DESC NULLS FIRST", "e.step", "e.x DESC", "e.n NULLS LAST"],
    "rows": [
        "$TABLE e",
        "$TABLE e WHERE <condition>",
        "$TABLE e WHERE <condition>",
        "$TABLE e JOIN $OTHER d ON d.id = e.k WHERE d.n > 0",
        "$TABLE e LEFT JOIN $OTHER d ON d.id = e.n WHERE <condition>",
        "$TABLE e WHERE e.k IN (SELECT k FROM $OTHER WHERE n > 2)",
    ],
    "condition": ["<step>", "<local> >= <day>", "<local> < '2024-04-02 12:00'", "CAST(<local> AS DATE) <> <day>", "<number> > 1", "<text> > '5'"],
    "step": ["e.step = 'a'", "e.step = 'b'", "e.step <> 'c'", "e.n > 0", "TRUE"],
    "interval": ["INTERVAL '1' DAY", "INTERVAL '6' HOUR", "INTERVAL '45 minutes'", "INTERVAL '5' DAY"],
    "day": [f"DATE '2024-{day}'" for day in ["03-28", "03-31", "04-01", "04-04", "04-07", "04-10"]],
    "zone": [f"'{zone}'" for zone in ZONES],
    "unit": ["'day'", "'hour'", "'week'", "'month'"],
    "time": ["e.__time", "e.t", "e.__time"],
    "local": [
        ("(<time> AT TIME ZONE <zone>)", "local({0}, {1})"),
        ("timezone(<zone>, <time>)", "local({1}, {0})"),
        ("(<time> AT TIME ZONE <zone>)", "local({0}, {1})"),
        ("DATE_TRUNC(<unit>, <local>)", "DATE_TRUNC({0}, {1})::TIMESTAMP"),
        "(<local> + <interval>)",
        "(<local> - CAST(e.n || ' days' AS INTERVAL))",
        "CAST(<local> AS TIMESTAMP)",
        "COALESCE(<local>, <day>)",
    ],
    "key": [
        "CAST(<local> AS DATE)",
        "<number>",
        "<text>",
        ("DATE_TRUNC('day', <local>)", "instant(DATE_TRUNC('day', {0}), $ZONE)"),
        ("CAST(<local> AS TIMESTAMPTZ)", "instant({0}, $ZONE)"),
        ("<local> AT TIME ZONE 'Europe/London'", "instant({0}, 'Europe/London')"),
        ("CAST(<time> AS TIMESTAMP) AT TIME ZONE 'Asia/Tokyo'", "instant(local({0}, $ZONE), 'Asia/Tokyo')"),
    ],
    "number": [
        "EXTRACT(HOUR FROM <local>)",
        "SIGN(e.x)",
        "EXTRACT(ISODOW FROM <local>)",
        "DATE_PART('day', e.t - e.__time)",
        "(CAST(<local> AS DATE) - <day>)",
        ("WIDTH_BUCKET(e.n, -2, 10, 4)", "CASE WHEN e.n < -2 THEN 0 ELSE (e.n + 2) // 3 + 1 END"),
    ],
    "text": [
        ("TO_CHAR(<time>, 'YYYY-MM-DD HH24')", "strftime(local({0}, $ZONE), '%Y-%m-%d %H')"),
        ("TO_CHAR(<local>, 'Dy FMDD Mon, HH12 AM, IW')", "strftime({0}, '%a %-d %b, %I %p, %V')"),
        "CONCAT_WS('/', e.step, e.k, <text>)",
        "MD5(e.step)",
        "SHA256(<text>)",
        ("URL_EXTRACT_HOST(e.url)", "NULLIF(regexp_extract(e.url, '//([a-z.]+)', 1), '')"),
        ("URL_EXTRACT_PARAMETER(e.url, 'q')", "url_decode(NULLIF(regexp_extract(e.url, '[?&]q=([^&#]+)', 1), ''))"),
    ],
    "aggregate": [
        "COUNT(*)",
        "PERCENTILE_DISC(<fraction>) WITHIN GROUP (ORDER BY <value>)",
        "PERCENTILE_DISC(<fraction>) WITHIN GROUP (ORDER BY <value>) FILTER (WHERE <step>)",
        ("MODE() WITHIN GROUP (ORDER BY <value>)", "list_sort([(-it.value::BIGINT, it.key) FOR it IN map_entries(histogram({0}))])[1][2]"),
        "ARG_MAX(<value>, e.id)",
        "ARG_MIN(<value>, MD5(CAST(e.id AS VARCHAR)))",
    ],
    "fraction": ["0.5", "0.25", "0.0", "1.0", "0.875"],
    "value": ["e.n", "e.step", "e.x", "e.t", "e.k"],
}
LARGE_QUERIES = [
    (
        "SELECT steps, COUNT(*) FROM (SELECT FUNNEL(INTERVAL '3' DAY, __time, n > 2, n < 6) AS steps FROM $TABLE GROUP BY u) GROUP BY 1",
        """SELECT steps, COUNT(*) FROM (SELECT MAX((a.n > 2)::INT + (b.u IS NOT NULL)::INT) AS steps FROM $TABLE a LEFT JOIN $TABLE b ON
        a.u = b.u AND a.n > 2 AND b.n < 6 AND b.__time > a.__time AND b.__time < a.__time + INTERVAL '3' DAY GROUP BY a.u) GROUP BY 1""",
    ),
    ("SELECT step, COUNT(*), SUM(id) FROM (SELECT DISTINCT ON (u) * FROM $TABLE ORDER BY u, __time DESC, id) GROUP BY 1",) * 2,
]


def events(draw: random.Random, ids: range) -> list[dict[str, Any]]:
    def maybe(*values: object) -> object:
        return None if draw.random() < 0.1 else draw.choice(values)

    def time() -> int:
        return START_MS + draw.randrange(DAYS * 32) * 45 * 60_000 + draw.choice([0, 0, 0, 1, -1])

    def event(number: int) -> dict[str, Any]:
        row = {"__time": time(), "id": number, "u": int(draw.random() ** 1.5 * USERS), "k": maybe(*range(6))}
        row["t"] = maybe(str(datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=time())))
        row |= {"step": maybe("a", "a", "b", "c", "", "日本"), "n": maybe(-3, 0, 1, 2, 4, 9), "x": maybe(0.0, -0.0, 1.5, -2.25)}
        return row | {"url": maybe("https://a.example/?q=1", "http://b.example:80/x?p=2&q=%C3%BC#top", "/search?q=7", "//a.example")}

    return [event(number) for number in ids]


def large_table(checker: Checker) -> Table:
    table, file = checker.table(COLUMNS, tuning="off"), checker.cluster.folder / "large.parquet"
    checker.oracle.execute(
        f"""INSERT INTO {table.name} BY NAME SELECT epoch_ms({START_MS} + (hash(i) % {DAYS})::BIGINT * 86400000) AS __time, i AS id,
        i // 2 AS u, i // 2 % 5 AS k, hash(-i) % 9 AS n, repeat('step', (hash(i + 1) % 7)::INT) AS step FROM range({LARGE_ROWS}) r(i);
        COPY {table.name} TO '{file}'"""
    )
    checker.cluster.run("load", table.name, file)
    return table


def check(checker: Checker, draw: random.Random, count: int) -> None:
    checker.oracle.execute(MACROS)
    table, other, large = checker.table(COLUMNS, summaries=[SUMMARY]), checker.table(COLUMNS), large_table(checker)
    table.load(events(draw, range(ROWS)))
    other.load(events(draw, range(12)))
    table.settle()
    table.stream(events(draw, range(ROWS, ROWS + STREAMED_ROWS)))
    token = checker.cluster.run("user", "create", "tenant").strip()
    for name in (table.name, other.name, large.name):
        checker.cluster.run("user", "grant", "tenant", name, "read", "--where", ROW_FILTER)
        checker.oracle.execute(f"CREATE VIEW filtered_{name} AS FROM {name} WHERE {ROW_FILTER}")

    def query(texts: tuple[str, ...], facts: Table, is_tenant: bool) -> Query:
        zone, prefix = draw.choice(QUERY_ZONES), "filtered_" if is_tenant else ""
        ours = texts[0].replace("$TABLE", facts.name).replace("$OTHER", other.name)
        theirs = texts[1].replace("$TABLE", prefix + facts.name).replace("$OTHER", prefix + other.name).replace("$ZONE", f"'{zone}'")
        return Query(ours, theirs, {"time_zone": zone, "cache": draw.random() < 0.5, "token": token if is_tenant else None})

    checker.compare("small tables", (query(expand(GRAMMAR, draw, "query", 7), table, draw.random() < 0.3) for _ in range(count)))
    of_many_users = [query(texts, large, is_tenant) for texts in LARGE_QUERIES for is_tenant in (False, True)]
    checker.compare("many users", of_many_users)
    for it in of_many_users:
        assert checker.cluster.ask(it.ours, cache=False)["stats"].get("partitioned_bytes"), f"{it.ours} was not partitioned"
