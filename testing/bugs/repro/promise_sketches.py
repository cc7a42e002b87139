#!/usr/bin/env python3
"""Holds stored sketches and `keep.grain` against an oracle, wherever they meet another feature. Usage: promise_sketches.py [SCENARIO...]

The promises are those of docs/reference/sketches.md and docs/guides/roll-up.md.
"""

import json
import random
import signal
import sys
import time
from collections.abc import Callable
from typing import Any

import psycopg
from _life import (
    QUICK,
    TODAY,
    delete,
    iso,
    millis,
    origins,
    rolled_up,
    settled,
    status,
    update,
)
from _secure import ADMIN, user
from _sketches import Theta, hll_registers, registers_in
from harness import DAY, HOUR, Cluster, need, promised, run, until

Row = dict[str, Any]
MINUTE = 60_000
POSTGRES = f"postgresql://admin:{ADMIN}@127.0.0.1/druid"
OLD = TODAY - 10 * DAY
COLUMNS = {"k": "string", "u": "string", "n": "long", "old": "theta", "h": {"type": "hll", "as": "TO_HLL(u)"}}
SUMMARY = {"by": ["k"], "aggregates": ["SUM(n)", "DS_THETA(u)", "DS_THETA(old)", "DS_HLL(h)", "DS_HLL(n)"]}
OF_A, OF_B = "DS_THETA(u) FILTER (WHERE k = 'a')", "DS_THETA(u) FILTER (WHERE k = 'b')"
OVERLAP = f"THETA_SKETCH_ESTIMATE(THETA_SKETCH_INTERSECT({OF_A}, {OF_B}))"


def events(count: int, seed: int, days: int = 3) -> list[Row]:
    """Every hundredth has a sketch, as a row of Druid's would."""
    draw = random.Random(seed)
    rows: list[Row] = [
        {"__time": OLD + draw.randrange(days * DAY), "k": draw.choice("aaaabbbc"), "u": draw.choice([None, "", *[f"ü{draw.randrange(count)}"] * 30]), "n": draw.randrange(count)}
        for _ in range(count)
    ]
    for row in rows[::100]:
        row["members"] = [f"ü{draw.randrange(2 * count)}" for _ in range(30)]
        row["old"] = Theta.of(row["members"]).text()
    return rows


def load(c: Cluster, table: str, rows: list[Row]) -> None:
    c.load(table, [{name: value for name, value in row.items() if name != "members"} for row in rows])


def users(rows: list[Row], *keys: str) -> list[Any]:
    return [row["u"] for row in rows if not keys or row["k"] in keys]


def expect(c: Cluster, query: str, wanted: list[list[Any]], **fields: Any) -> Row:
    def rounded(rows: list[list[Any]]) -> list[list[Any]]:
        return [[round(it, 5) if isinstance(it, float) else it for it in row] for row in rows]

    code, reply = c.sql(query, **fields)
    promised(code == 200 and rounded(reply["rows"]) == rounded(wanted), f"{query} with {list(fields)} gives {str(reply)[:400]}, and not {str(wanted)[:200]}")
    return reply


def refused(c: Cluster, query: str, words: str, **fields: Any) -> None:
    code, reply = c.sql(query, **fields)
    promised(code == 400 and words in json.dumps(reply), f"{query} gives {code} {str(reply)[:400]}, without {words!r}")


def check_reach(c: Cluster, table: str, rows: list[Row], **fields: Any) -> None:
    """What a table with the SUMMARY answers alike, whether its rows are raw or rolled up."""
    keys = sorted({row["k"] for row in rows})
    each, total = [[k, int(Theta.of(users(rows, k)).estimate())] for k in keys], Theta.of(users(rows))
    members = [it for row in rows for it in row.get("members", [])]
    count = "APPROX_COUNT_DISTINCT_DS_THETA(u)"
    expect(c, f"SELECT k, {count} FROM {table} GROUP BY 1 ORDER BY 1", each, **fields)
    expect(c, f"SELECT k, {count} FROM {table} GROUP BY 1 ORDER BY 2 DESC LIMIT 1", each[:1], **fields)
    expect(c, f"SELECT k, {count} FROM {table} GROUP BY ROLLUP (k) ORDER BY 1", [[None, int(total.estimate())], *each], **fields)
    expect(c, f"SELECT THETA_SKETCH_ESTIMATE(DS_THETA(s)) FROM (SELECT k, DS_THETA(u) AS s FROM {table} GROUP BY k)", [[total.estimate()]], **fields)
    joined = f"{table} JOIN (VALUES ('a', 1), ('a', 1), ('b', 1)) AS v(key, g) ON k = key"
    expect(c, f"SELECT g, {count} FROM {joined} GROUP BY 1", [[1, int(Theta.of(users(rows, "a", "b")).estimate())]], **fields)
    both = "THETA_SKETCH_ESTIMATE(THETA_SKETCH_UNION(DS_THETA(u), DS_THETA(old))), THETA_SKETCH_ESTIMATE(THETA_SKETCH_NOT(16384, DS_THETA(u), DS_THETA(old)))"
    wanted = [Theta.of(users(rows) + members).estimate(), (total - Theta.of(members)).estimate(), int(Theta.of(members).estimate())]
    expect(c, f"SELECT {both}, APPROX_COUNT_DISTINCT(old) FROM {table}", [wanted], **fields)
    ((of_text, of_longs),) = c.rows(f"SELECT DS_HLL(h), DS_HLL(n, 12) FROM {table}", **fields)
    promised(registers_in(of_text) == hll_registers(users(rows)), f"the HLL of the strings of {table} has other registers")
    promised(registers_in(of_longs) == hll_registers(row["n"] for row in rows), f"the HLL of the longs of {table} has other registers")


def history(c: Cluster) -> None:
    """Raw rows, row filters, roll-ups, late events, erasure, renames and exports."""
    rows, table = events(60_000, 1), c.create("t", COLUMNS, summaries=[SUMMARY])
    load(c, "t", rows)
    token = user(c, "tenant", "t", ["read"], "k IN ('a', 'b')")
    for fields in ({}, {"cache": False, "summaries": False}, {"partitioned": True}, {"estimate": True}):
        check_reach(c, "t", rows, **fields)
    check_reach(c, "t", [row for row in rows if row["k"] != "c"], token=token)
    expect(c, f"SELECT {OVERLAP} FROM t", [[float(len(set(users(rows, "a")) & set(users(rows, "b")) - {None}))]])

    c.create("copy", COLUMNS, summaries=[SUMMARY])
    for suffix in ("parquet", "csv", "ndjson"):
        c.cli("export", "SELECT * FROM t WHERE n < 9000", f"{c.dir}/out.{suffix}")
        c.cli("load", "copy", f"{c.dir}/out.{suffix}", "--holds", "rows", "--replace", "all", "--yes")
        promised(c.rows("SELECT DS_THETA(old), DS_HLL(h) FROM copy") == c.rows("SELECT DS_THETA(old), DS_HLL(h) FROM t WHERE n < 9000"), f"{suffix} changes sketches")

    update(c, table, keep={"raw": "2d"})
    rolled_up(c)
    late = events(300, 2)
    c.append("t", [{name: value for name, value in row.items() if name != "members"} for row in late])
    rows += late
    need(until(lambda: c.rows("SELECT COUNT(*) FROM t") == [[len(rows)]]), "the late events did not come")
    for fields in ({}, {}, {"cache": False}, {"token": token}):
        check_reach(c, "t", [row for row in rows if row["k"] != "c" or "token" not in fields], **fields)
        expect(c, f"SELECT {OVERLAP} FROM t", [[(Theta.of(users(rows, "a")) & Theta.of(users(rows, "b"))).estimate()]], **fields)

    table["columns"][2] = {"name": "person", "type": "string", "was": "u"}
    table["columns"][5]["as"] = "TO_HLL(person)"
    update(c, table, summaries=[{**SUMMARY, "aggregates": [it.replace("(u)", "(person)") for it in SUMMARY["aggregates"]]}])
    expect(c, "SELECT THETA_SKETCH_ESTIMATE(DS_THETA(person)) FROM t", [[Theta.of(users(rows)).estimate()]])


def erasure(c: Cluster) -> None:
    rows = [{"__time": OLD + n * MINUTE, "u": f"u{n % 50}"} for n in range(3000)]
    for name, aggregates in [("plain", ["DS_THETA(u)", "DS_HLL(u)"]), ("made", ["DS_THETA(s)"])]:
        c.create(name, {"u": "string", "s": {"type": "theta", "as": "TO_THETA(u)"}}, keep={"raw": "2d", "sample": 0}, summaries=[{"aggregates": aggregates}])
        c.load(name, rows)
        rolled_up(c, name)
    expect(c, "SELECT APPROX_COUNT_DISTINCT_DS_THETA(u), APPROX_COUNT_DISTINCT_DS_HLL(u) FROM plain", [[50, 50]])
    need(delete(c, "plain", where="u IN ('u7', 'u8')", forget=["u", "s"])[0] == 200, "the person was not forgotten")
    left = [row["u"] for row in rows if row["u"] not in ("u7", "u8")]
    for _ in ("at once", "once the leaves are rewritten"):
        expect(c, "SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_INTERSECT(DS_THETA(u), TO_THETA('u7'))), APPROX_COUNT_DISTINCT_DS_THETA(u) FROM plain", [[0.0, 48]])
        promised(registers_in(c.rows("SELECT DS_HLL(u) FROM plain")[0][0]) == hll_registers(left), "an HLL keeps an erased value")
        need(settled(c, "plain"), "the deletion did not end")
    refused(c, "SELECT COUNT(u) FROM plain", "rows_gone")
    code, reply = delete(c, "made", where="u = 'u7'", forget=["u", "s"])
    promised(code == 400 and "cannot forget" in str(reply), f"forgetting a column of sketches gets {code} {reply}")


def values(c: Cluster) -> None:
    """Damaged sketches, tables with a key or with `dedupe`, `INSERT`, and what SQL refuses."""
    sound = Theta.of(["a", "b"]).text()
    c.create("v", {"id": "long", "s": "theta", "j": "json", "of_j": {"type": "theta", "as": "TO_THETA(j)"}}, dedupe={"by": ["id"], "within": "7d"})
    given = [sound, f'"{sound}"', None, sound[:-8], "", "user-7", 7, {"a": 1}, "AgEHDAMIAQAr8vsG"]
    documents = [7, "7", 1.5, ["x", 8, None], None]
    records = [{"id": n, "s": it} for n, it in enumerate(given)] + [{"id": 100 + n, "j": it} for n, it in enumerate(documents)]
    c.append("v", [{"__time": TODAY, **record} for record in records * 2])
    need(until(lambda: c.rows("SELECT MAX(id) FROM v") == [[104]]), "the events did not come")
    expect(c, "SELECT id, s FROM v WHERE id < 100 ORDER BY id", [[0, sound], [1, sound], [2, None]])
    hashed = f"DECODE_BASE64_COMPLEX('thetaSketch', '{Theta.of([7, '7', 1.5, 'x', '8']).text()}')"
    expect(c, f"SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_INTERSECT(DS_THETA(of_j), DS_THETA(j), {hashed})), APPROX_COUNT_DISTINCT(of_j) FROM v", [[5.0, 5]])
    expect(c, "SELECT APPROX_COUNT_DISTINCT_DS_THETA(s), THETA_SKETCH_ESTIMATE(DS_THETA(s)), HLL_SKETCH_ESTIMATE(DS_HLL(j)) FROM v WHERE id < 0", [[0, 0.0, 0.0]])
    expect(c, "SELECT id, THETA_SKETCH_ESTIMATE(DS_THETA(of_j) OVER (ORDER BY id)) FROM v WHERE id > 101 ORDER BY 1", [[102, 1.0], [103, 3.0], [104, 3.0]])

    c.create("audiences", {"name": "string", "people": "theta"}, key=["name"])
    for source in ("of_j", "s"):
        c.rows(f"INSERT INTO audiences (__time, name, people) SELECT NOW(), 'all', DS_THETA({source}) FROM v")
    c.rows("CREATE VIEW sizes AS SELECT name, people FROM audiences")
    promised(until(lambda: c.rows("SELECT name, THETA_SKETCH_ESTIMATE(people) FROM sizes") == [["all", 2.0]]), "a key keeps its former sketch")
    for query, words in [
        ("INSERT INTO audiences (__time, name, people) VALUES (NOW(), 'x', 'AQMD')", "not a sound theta sketch"),
        ("SELECT COUNT(DISTINCT s) FROM v", "cannot be counted exactly"),
        ("SELECT HLL_SKETCH_ESTIMATE(DS_HLL(s)) FROM v", "cannot be read as hll"),
        ("SELECT HLL_SKETCH_ESTIMATE(s) FROM v", "it is of the type theta"),
        ("SELECT THETA_SKETCH_ESTIMATE(CAST(id AS VARCHAR)) FROM v", "not a sound theta sketch"),
        ("SELECT DS_THETA(CASE WHEN id = 0 THEN s ELSE 'x' END) FROM v", "not a sound theta sketch"),
        ("SELECT TO_THETA(s) FROM v", "not a sketch"),
    ]:
        refused(c, query, words)
    columns = [{"name": "s", "type": "theta"}]
    promised(c.call("/v1/tables", {"name": "bad", "key": ["s"], "columns": columns})[0] == 400, "a sketch can be a key")


def approximate(c: Cluster) -> None:
    c.create("counts", {"u": "long"}, keep={"raw": "2d"}, summaries=[{"aggregates": ["APPROX_COUNT_DISTINCT(u)"]}])
    c.load("counts", [{"__time": OLD + n, "u": n % 300} for n in range(1000)])
    rolled_up(c, "counts")
    query = "SELECT COUNT(DISTINCT u) AS n FROM counts"
    refused(c, query, "rows_gone")
    expect(c, query, [[300]], approximate_count_distinct=True)
    expect(c, "SELECT APPROX_COUNT_DISTINCT_DS_THETA(u), HLL_SKETCH_ESTIMATE(DS_HLL(u)) FROM counts", [[300, 300.0]])
    for is_on in (True, False, True):
        code, reply = c.call("/druid/v2/sql", {"query": query, "context": {"useApproximateCountDistinct": is_on}})
        promised(reply == [{"n": 300}] if is_on else code == 400, f"Druid's context with {is_on} gives {code} {reply}")
    with psycopg.connect(POSTGRES, autocommit=True) as connection:
        connection.execute("SET approximate_count_distinct = true")
        promised(connection.execute(query).fetchall() == [(300,)], "SET approximate_count_distinct has no effect")


def check_windows(c: Cluster, table: str, rows: list[Row], grain: int, draw: random.Random, **fields: Any) -> None:
    """Windows that slide, so that the cache moves them."""
    moved = [(row["__time"] // grain * grain, row["n"]) for row in rows]
    start, end = OLD + draw.randrange(-HOUR, DAY), OLD + draw.randrange(DAY, 4 * DAY)
    for step in range(8):
        start, end = (edge + draw.choice([1, 7 * MINUTE, grain // 2]) for edge in (start, end))
        start = start // grain * grain + draw.choice([0, 1]) if step == 4 else start
        inside, window = [it for it in moved if start <= it[0] < end], f"FROM {table} WHERE __time >= '{iso(start)}' AND __time < '{iso(end)}'"
        reply = expect(c, f"SELECT COUNT(*), COALESCE(SUM(n), 0) {window}", [[len(inside), sum(n for _, n in inside)]], **fields)
        said = [(it["table"], millis(it["from"]), millis(it["to"])) for it in reply.get("rolled_up", [])]
        promised(said == ([(table, start, end)] if start < end else []), f"{window} names {reply.get('rolled_up')}")
        for bucket, length, shift in [("TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kathmandu')", DAY, 345 * MINUTE), ("TIME_FLOOR(__time, 'PT7M')", 7 * MINUTE, 0), ("__time", 1, 0)]:
            sums: dict[int, int] = {}
            for at, n in inside:
                sums[at - (at + shift) % length] = sums.get(at - (at + shift) % length, 0) + n
            expect(c, f"SELECT {bucket}, SUM(n) {window} GROUP BY 1 ORDER BY 1", [[iso(at), n] for at, n in sorted(sums.items())], **fields)
        expect(c, f"SELECT __time, SUM(n) {window} GROUP BY 1 ORDER BY 1 DESC LIMIT 2", [[iso(at), n] for at, n in sorted(sums.items())[:-3:-1]], **fields)
        if inside:
            middle = (start + end) // 2
            wanted = [iso(min(inside)[0]), iso(max(inside)[0]), sum(at >= middle for at, _ in inside)]
            expect(c, f"SELECT MIN(__time), MAX(__time), COUNT(*) FILTER (WHERE __time >= '{iso(middle)}') {window}", [wanted], **fields)


def grains(c: Cluster) -> None:
    draw, rows = random.Random(3), [{key: row[key] for key in ("__time", "k", "n")} for row in events(400, 3)]
    summaries = [{"by": ["k"], "aggregates": ["SUM(n)"]}]
    tables = {}
    for grain, name, keep in [(30 * MINUTE, "halves", {"grain": "30m"}), (DAY, "days", {"grain": "1d"}), (HOUR, "hours", {})]:
        declared = summaries if keep else [{"by": ["UPPER(k)", "k"], "aggregates": ["SUM(n)"]}]
        tables[name] = c.create(name, {"k": "string", "n": "long"}, summaries=declared)
        c.load(name, rows[:200])
        c.load(name, rows[200:])
        # What is cached from raw rows must not outlast them.
        first = min(row["__time"] for row in rows)
        before_first = f"SELECT COUNT(*) FROM {name} WHERE __time < '{iso(first)}'"
        for _ in range(3):
            expect(c, before_first, [[0]])
        update(c, tables[name], keep={"raw": "2d", **keep})
        rolled_up(c, name)
        if not keep:
            refused(c, f"SELECT SUM(n) FROM {name} WHERE __time >= '{iso(first + 1)}'", "keep.grain")
            expect(c, before_first, [[0]])
            update(c, tables[name], keep={"raw": "2d", "grain": "5m"})
        reply = expect(c, before_first, [[sum(row["__time"] // grain * grain < first for row in rows)]])
        promised([it["grain"] for it in reply.get("rolled_up", [])] == [keep.get("grain", "1h")], f"{name} names {reply.get('rolled_up')}")
        ends = {"minTime": iso(first // grain * grain), "maxTime": iso(max(row["__time"] for row in rows) // grain * grain)}
        found = c.call("/druid/v2", {"queryType": "timeBoundary", "dataSource": name})[1]
        promised(found == [{"timestamp": ends["minTime"], "result": ends}], f"the time boundary of {name} is {found}")
        check_windows(c, name, rows, grain, draw)
        check_windows(c, name, [row for row in rows if row["k"] == "a"], grain, draw, token=user(c, f"of_{name}", name, ["read"], "k = 'a'"))
        refused(c, f"SELECT * FROM {name} WHERE __time BETWEEN '{iso(first)}' AND '{iso(first)}'", "rows_gone")

    query = f"SELECT COUNT(*) FROM halves WHERE __time >= '{iso(OLD + 1)}'"
    notices: list[str | None] = []
    with psycopg.connect(POSTGRES, autocommit=True) as connection:
        connection.add_notice_handler(lambda it: notices.append(it.message_primary))
        connection.execute(query)
    promised(len(notices) == 1 and "at a grain of 30m" in str(notices), f"PostgreSQL's client is told {notices}")
    promised("ROLLED UP: table halves" in c.cli("sql", query).stderr, "the command does not name the grain")
    promised("ROLLED UP: table halves" in c.cli("export", query, f"{c.dir}/count.csv").stderr, "an export does not name the grain")
    # Without a grain, leaves answer only what they know exactly, and a deletion rewrites them at their own grain.
    for name in ("halves", "days"):
        update(c, tables[name], keep={"raw": "2d"})
        need(delete(c, name, where="k = 'c'")[0] == 200 and settled(c, name), "the deletion failed")
        refused(c, f"SELECT COUNT(*) FROM {name} WHERE __time < '{iso(max(row['__time'] for row in rows if row['k'] != 'c') // MINUTE * MINUTE + 1)}'", "rows_gone")
    query = f"SELECT COUNT(*) FROM halves WHERE __time >= '{iso(OLD + 90 * MINUTE)}'"
    reply = expect(c, query, [[sum(row["k"] != "c" and row["__time"] >= OLD + 90 * MINUTE for row in rows)]])
    promised("rolled_up" not in reply, "an exact answer names a grain")


def views(c: Cluster) -> None:
    """A materialized view keeps sketches, and follows its table's rows when a roll-up moves them."""
    rows = events(300, 5, days=1)
    table = c.create("source", {"k": "string", "u": "string"}, summaries=[{"by": ["k"], "aggregates": ["DS_THETA(u)"]}])
    c.load("source", [{key: row[key] for key in ("__time", "k", "u")} for row in rows])
    c.rows("CREATE MATERIALIZED VIEW minutes WITH (every = '1h') AS SELECT DATE_TRUNC('minute', __time) AS __time, DS_THETA(u) AS people FROM source GROUP BY 1")
    for grain in (MINUTE, DAY):
        if grain == DAY:
            update(c, table, keep={"raw": "2d", "grain": "1d"})
            rolled_up(c, "source")
        c.rows("REFRESH MATERIALIZED VIEW minutes")
        wanted = [len({row["__time"] // grain for row in rows}), Theta.of(users(rows)).estimate()]
        expect(c, "SELECT COUNT(*), THETA_SKETCH_ESTIMATE(DS_THETA(people)) FROM minutes", [wanted])


def faults(c: Cluster) -> None:
    """Nodes die while days are loaded and rolled up. Every answer is right, and so is the last after all have restarted."""
    draw, rows = random.Random(4), []
    c.create("f", COLUMNS, summaries=[SUMMARY], keep={"raw": "2d", "grain": "15m"})
    answers = 0
    for turn, role in enumerate(["server", "coordinator", "server", "coordinator"]):
        more = events(6000, 10 + turn)
        load(c, "f", more)
        rows += more
        wanted, victim = Theta.of(users(rows)).estimate(), draw.choice(c.role(role))
        for moment in range(20):
            if moment == 2 * turn:
                c.restart(victim, wipe=role == "server")
            code, reply = c.sql("SELECT COUNT(*), THETA_SKETCH_ESTIMATE(DS_THETA(u)) FROM f", cache=moment % 2 == 0)
            answers += code == 200
            promised(code != 400 and (code != 200 or reply["rows"][0][0] == len(rows) and abs(reply["rows"][0][1] - wanted) < 1e-6), f"among faults: {code} {reply}")
            time.sleep(0.05)
        need(until(lambda: c.call("/v1/status")[0] == 200 and status(c, "f")["settled"], 90), "the cluster did not recover")
    need(answers > 0 and until(lambda: origins(c, "f") == {"rollup"}, 90), "nothing was answered or rolled up")
    for node in c.nodes:
        c.signal(node, signal.SIGKILL)
    for node in c.nodes:
        c.restart(node, wipe=node["role"] == "server")
    need(until(lambda: c.sql("SELECT COUNT(*) FROM f")[0] == 200, 90), "the cluster did not restart")
    check_reach(c, "f", rows)
    check_windows(c, "f", rows, 15 * MINUTE, draw)


SCENARIOS: list[Callable[[Cluster], None]] = [values, history, erasure, approximate, grains, views, faults]


def main() -> None:
    with Cluster(*QUICK, token=ADMIN) as c:
        for scenario in SCENARIOS:
            if scenario.__name__ in sys.argv[1:] or not sys.argv[1:]:
                scenario(c)


run(main)
