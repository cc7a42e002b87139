"""Over PostgreSQL's protocol, `SUM(micros) / 1000000` and `EXTRACT(EPOCH FROM t) / 0.5` give other numbers than PostgreSQL.

Promise: docs/reference/compatibility.md: there a `SUM` of longs and `EXTRACT` give PostgreSQL's numbers. A view keeps its meaning.
Cause: both were longs, so their quotients lost their fractions, and the seconds their milliseconds.
Right: each answer of a real PostgreSQL on the same rows. Grafana's buckets are still served by a summary of rolled-up days.
"""
import decimal
import itertools
import math
import pathlib
import random
import sys

import psycopg
from _drivers_kit import by_asyncpg, session
from _life import QUICK, TODAY, iso, rolled_up
from _sql import right
from harness import DAY, Cluster, need, promised, run

sys.path.append(str(pathlib.Path(__file__).resolve().parents[3] / "scripts"))
from queries.postgresql import start_postgresql

EPOCH = "EXTRACT(EPOCH FROM t)"
OF_ROWS = [
    EPOCH, "DATE_PART('epoch', t)", "EXTRACT(EPOCH FROM t - u)", f"{EPOCH} - EXTRACT(EPOCH FROM u)", "EXTRACT(EPOCH FROM DATE_TRUNC('minute', t))",
    "EXTRACT(EPOCH FROM CAST(t AS DATE))", "EXTRACT(EPOCH FROM t AT TIME ZONE 'Asia/Kolkata')", "EXTRACT(SECOND FROM t - u)", "FLOOR(n / 7)", "ROUND(n)", "DIV(n, 7)",
    *(f"EXTRACT({it} FROM t)" for it in ["MILLISECOND", "SECOND", "MINUTE", "HOUR", "DAY", "DOW", "ISODOW", "DOY", "WEEK", "MONTH", "QUARTER", "YEAR"]),
    "n", "LENGTH(s)", "CAST(EXTRACT(MINUTE FROM t) AS INTEGER)",
]
OF_GROUPS = [
    "SUM(n)", "COUNT(*)", "MAX(n)", "SUM(n) + 1", "-SUM(n)", "ABS(SUM(n))", "COALESCE(SUM(n), 0)", "SUM(n) FILTER (WHERE n > 0)", "SUM(n)::bigint",
    "SUM(COUNT(*)) OVER ()", "LAG(SUM(n)) OVER (ORDER BY g)", "CASE WHEN g > 1 THEN SUM(n) ELSE 5 END", "SUM(CASE WHEN n > 0 THEN 1 ELSE 0 END)",
    "SUM(CASE WHEN n > 0 THEN n ELSE 0 END)", "SUM((n > 0)::int)", "SUM(LENGTH(s))", "SUM(n::int)", "SUM(EXTRACT(HOUR FROM t))", f"MAX({EPOCH})",
]
USES = [
    "#", "# / 7", "# / 60 * 60", "1000 / NULLIF(#, 0)", "FLOOR(# / 60) * 60", "FLOOR((# + 30) / 60)", "CEIL(# / 3)", "TRUNC(# / 7)", "CAST(# / 7 AS BIGINT)",
    "# / (g + 1)", "FLOOR(# / (g + 1))", "# * 1000",
]
# PostgreSQL computes these in decimals. `DATE_PART` and `FLOOR` of a long give it doubles, whose halves it rounds to even.
USES_OF_DECIMALS = ["FLOOR(# / 0.2) * 0.2", "FLOOR(# / 0.5) * 0.5", "ROUND(# / 7, 2)", "ROUND(# / 4)", "CAST(# AS BIGINT)", "CAST(# / 2 AS BIGINT)", "# % 60"]
DOUBLES = {"DATE_PART('epoch', t)", "FLOOR(n / 7)", "ROUND(n)"}
OTHERS = [
    "SELECT ROUND(SUM(n) / 1000000, 2) FROM e",
    f"SELECT FLOOR({EPOCH} / 0.5) * 0.5, COUNT(*) FROM e GROUP BY 1 ORDER BY 1",
    f"SELECT FLOOR({EPOCH} / 300) * 300, COUNT(*) FROM e GROUP BY {EPOCH} ORDER BY 1, 2",
    "SELECT g FROM e GROUP BY g HAVING SUM(n) / 100000000 <> 0 ORDER BY SUM(n) / 100000000",
    "SELECT id FROM e WHERE (SELECT SUM(n) FROM e) / 100000000000 <> 0 ORDER BY id",
    "WITH a AS (SELECT g, SUM(n) AS x FROM e GROUP BY g) SELECT a.x / b.x FROM a JOIN a AS b ON a.g = b.g + 1 ORDER BY a.g",
    "SELECT x / 7 FROM (SELECT SUM(n) AS x FROM e UNION ALL SELECT COUNT(*) FROM e) q ORDER BY 1",
    "SELECT SUM(x) / COUNT(*) FROM (SELECT CASE WHEN n > 0 THEN 1 ELSE 0 END AS x FROM e) q",
    *(f"SELECT COUNT(*) FROM e WHERE {EPOCH} {it}" for it in ("> -2", ">= -1.5", "> -1.5", "= -59.999", "<= -59.9995", "< 1e30", "NOT BETWEEN -60 AND -1.5", "* 1000 <= -1500")),
    "SELECT SUM(x) / 4 FROM (VALUES (1), (2)) q (x)",
    "SELECT SUM(n) / (SUM(n) - SUM(n)) FROM e",
    "SELECT FLOOR(SUM(n + 900000000000000) / 7) FROM e",
    f"SELECT EXTRACT(EPOCH FROM TO_TIMESTAMP({EPOCH})) FROM e ORDER BY id",
    "SELECT EXTRACT(EPOCH FROM DATE_TRUNC('hour', t) + FLOOR(EXTRACT(MINUTE FROM t) / 5) * INTERVAL '5 minutes') FROM e ORDER BY id",
]


def queries():
    for values, rest, order in (OF_ROWS, "FROM e", "id"), (OF_GROUPS, "FROM e GROUP BY g", "g"):
        for value in values:
            uses = ", ".join(USES + USES_OF_DECIMALS * (value not in DOUBLES))
            yield f"SELECT {uses.replace('#', f'({value})')} {rest} ORDER BY {order}"
            yield f"SELECT {uses.replace('#', 'x')} FROM (SELECT {order} AS place, g, {value} AS x {rest}) q ORDER BY place"
    yield from OTHERS


def answer(connection, query):
    try:
        return connection.execute(query).fetchall()
    except psycopg.Error as error:
        return [["division by zero" if "division by zero" in str(error) else str(error)]]


def is_same(given, wanted):
    if isinstance(given, float) and isinstance(wanted, int | float | decimal.Decimal):
        return math.isclose(given, wanted, rel_tol=1e-15)
    return given == wanted


def differences(ours, oracle, query):
    given, wanted = answer(ours, query), answer(oracle, query)
    need(not isinstance(wanted[0][0], str) or wanted[0][0] == "division by zero", f"PostgreSQL refuses {query}: {wanted}")
    for row, right_row in itertools.zip_longest(given, wanted, fillvalue=()):
        if places := [(place, *pair) for place, pair in enumerate(itertools.zip_longest(row, right_row)) if not is_same(*pair)]:
            return [f"{query}: these columns differ: {places[:3]}"]
    return []


def compare(c):
    draw = random.Random(1)
    times = [1798761600000 + 200 * draw.randrange(10**8) + draw.choice([0, 0, 100, 37]) for _ in range(60)] + [-1500, -59_999]
    rows = [(id, id % 5, draw.randrange(-10**6, 10**6), "x" * draw.randrange(9), iso(t), iso(t - draw.randrange(-10**6, 10**8))) for id, t in enumerate(times)]
    columns = {"id": "long", "g": "long", "n": "long", "s": "string", "t": "timestamp", "u": "timestamp"}
    c.create("e", columns)
    c.load("e", [{"__time": 0, **dict(zip(columns, row, strict=True))} for row in rows])
    with start_postgresql() as postgresql, session() as ours:
        oracle = postgresql.session
        oracle.execute("CREATE TABLE e (id bigint, g bigint, n bigint, s text, t timestamptz, u timestamptz)")
        oracle.cursor().executemany("INSERT INTO e VALUES (%s, %s, %s, %s, %s, %s)", rows)
        faults = [it for query in queries() for it in differences(ours, oracle, query)]
        for it in ours, oracle:
            it.execute("SET TIME ZONE 'Asia/Tokyo'")
        faults += differences(ours, oracle, f"SELECT {', '.join(OF_ROWS)} FROM e ORDER BY id")
    promised(not faults, "\n".join(faults))


def check_views_and_summaries(c):
    c.create("t", {"micros": "long"}, summaries=[{"by": [], "aggregates": ["SUM(micros)"]}], keep={"raw": "10d"})
    c.load("t", [{"__time": TODAY - 30 * DAY + 100, "micros": 1_750_000}], "--holds", "events")
    rolled_up(c)
    c.rows("CREATE VIEW over_http AS SELECT SUM(micros) / 1000000 AS cost, SUM(micros) AS total FROM t")
    day = (TODAY - 30 * DAY) // 1000
    with session() as it:
        it.execute("CREATE VIEW over_postgres AS SELECT SUM(micros) / 1000000 AS cost FROM t")
        for query, wanted in [
            ("SELECT a.cost, total / 1000000, b.cost FROM over_http a, over_postgres b", (1, 1.75, 1.75)),
            ("SELECT FLOOR(EXTRACT(EPOCH FROM __time) / 86400) * 86400, SUM(micros) / 1000000 FROM t GROUP BY 1", (day, 1.75)),
            ("SELECT FLOOR(DATE_PART('epoch', __time) / 86400.0) * 86400, SUM(micros) FROM t GROUP BY 1", (day, 1_750_000)),
            ("SELECT EXTRACT(EPOCH FROM DATE_TRUNC('day', __time)) * 1000, COUNT(*) FROM t GROUP BY 1", (day * 1000, 1)),
            ("SELECT EXTRACT(DOW FROM __time), FLOOR(EXTRACT(DOY FROM __time) / 400) FROM t GROUP BY 1, 2", ((day // 86400 + 4) % 7, 0)),
            (f"SELECT COUNT(*) FROM t WHERE EXTRACT(EPOCH FROM __time) BETWEEN {day} AND {day + 86399}.999", (1,)),
            ("SELECT COUNT(*) FROM t WHERE EXTRACT(EPOCH FROM __time) > EXTRACT(EPOCH FROM NOW()) - 3600", (0,)),
            ("SELECT SUM(micros) AS total FROM t HAVING total / 1000000 > 1.5 ORDER BY total / 7", (1_750_000,)),
        ]:
            promised((given := answer(it, query)) == [wanted], f"{query} gave {given}, not {wanted}")
    right(c, "SELECT a.cost, total / 1000000, b.cost FROM over_http a, over_postgres b", [[1, 1, 1.75]])
    given = by_asyncpg("SELECT SUM(micros) / $1, FLOOR(EXTRACT(EPOCH FROM __time) / $2) FROM t GROUP BY 2", 1_000_000, 86400)
    promised(by_asyncpg("SELECT COUNT(*) FROM t WHERE EXTRACT(EPOCH FROM __time) >= $1", day) == [(1,)], "a parameter does not limit the time")
    promised(given == [(1.75, day // 86400)], f"with parameters, the answer is {given}")


def main():
    with Cluster(*QUICK, "--servers", "1", "--ingesters", "1") as c:
        compare(c)
        check_views_and_summaries(c)


run(main)
