"""Times sketches and `keep.grain` through HTTP and PostgreSQL's protocol, on a cluster from `baton up --expiry-undo 1s`.

    scripts/python journal/measurements/stored_sketches.py target/release/baton ROWS [HTTP_PORT POSTGRES_PORT]
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from typing import Any

import numpy as np
import psycopg

BATON, ROWS = sys.argv[1], int(sys.argv[2])
HTTP_PORT, POSTGRES_PORT = sys.argv[3:] or ["8888", "5432"]
URL, TABLE, DAY = f"http://127.0.0.1:{HTTP_PORT}", f"timed_{ROWS}", 86_400_000
REPEATS = 5
OF_TWO = "DS_THETA({0}) FILTER (WHERE advertiser = 1), DS_THETA({0}) FILTER (WHERE advertiser = 2)"
SLIDING = "__time >= NOW() - INTERVAL '25' DAY"
QUERIES = {
    "Baton's own sketch": "SELECT APPROX_COUNT_DISTINCT(user_id) FROM {}",
    "Theta of values": "SELECT APPROX_COUNT_DISTINCT_DS_THETA(user_id) FROM {}",
    "HLL of values": "SELECT APPROX_COUNT_DISTINCT_DS_HLL(user_id) FROM {}",
    "Theta of a column of sketches": "SELECT APPROX_COUNT_DISTINCT_DS_THETA(users) FROM {}",
    "Top ten advertisers by theta": "SELECT advertiser, APPROX_COUNT_DISTINCT_DS_THETA(user_id) FROM {} GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
    "Overlap of two advertisers": f"SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_INTERSECT({OF_TWO.format('user_id')})) FROM {{}}",
    "Daily reach, sliding": f"SELECT FLOOR(__time TO DAY), APPROX_COUNT_DISTINCT_DS_THETA(user_id) FROM {{}} WHERE advertiser = 1 AND {SLIDING} GROUP BY 1",
    "Hourly sums, sliding": f"SELECT FLOOR(__time TO HOUR), SUM(price) FROM {{}} WHERE {SLIDING} GROUP BY 1",
}


def baton(*words: str, text: str = "") -> None:
    subprocess.run([BATON, *words], input=text, text=True, check=True, capture_output=True, env={**os.environ, "BATON_URL": URL})


def ask(query: str, cache: bool = True) -> Any:
    request = urllib.request.Request(f"{URL}/v1/sql", json.dumps({"query": query, "cache": cache}).encode(), {"Content-Type": "application/json"})
    return json.load(urllib.request.urlopen(request))


def median_ms(work: Callable[..., object], *arguments: object) -> str:
    def once() -> float:
        start = time.perf_counter()
        work(*arguments)
        return 1000 * (time.perf_counter() - start)

    return f"{statistics.median(once() for _ in range(REPEATS)):.1f}"


def report(phase: str) -> None:
    print(f"\n| {ROWS:,} rows, {phase} | Scans' CPU, ms | HTTP, uncached | HTTP, refreshed | PostgreSQL, refreshed |\n|---|--:|--:|--:|--:|")
    with psycopg.connect(f"postgresql://ann@127.0.0.1:{POSTGRES_PORT}/druid", autocommit=True) as connection:
        for name, form in QUERIES.items():
            query = form.format(TABLE)
            cpu = statistics.median(ask(query, False)["stats"]["cpu_us"] for _ in range(REPEATS)) / 1000
            print(f"| {name} | {cpu:.1f} | {median_ms(ask, query, False)} | {median_ms(ask, query)} | {median_ms(connection.execute, query)} |", flush=True)
    print("bytes:", ask(f"SELECT origin, SUM(size) FROM sys.segments WHERE table_name = '{TABLE}' GROUP BY 1")["rows"])


def main() -> None:
    columns = [{"name": name, "type": "long"} for name in ("advertiser", "user_id", "price")]
    columns += [{"name": "__time", "type": "timestamp"}, {"name": "users", "type": "theta", "as": "TO_THETA(user_id)"}]
    aggregates = ["SUM(price)", "APPROX_COUNT_DISTINCT(user_id)", "DS_THETA(user_id)", "DS_HLL(user_id)", "DS_THETA(users)"]
    # With a condition that no query implies, the summary decides which sketches are made, and the raw rows are still read.
    table: dict[str, Any] = {"name": TABLE, "columns": columns, "tuning": "off", "summaries": [{"aggregates": aggregates, "where": "price < 0"}]}
    baton("table", "create", "-", text=json.dumps(table))
    draw, end = np.random.default_rng(7), int(time.time() * 1000) // DAY * DAY - 3 * DAY
    rows = [np.sort(end - draw.integers(1, 30 * DAY, ROWS)), draw.zipf(1.5, ROWS) % 100, draw.integers(0, ROWS // 4, ROWS), draw.integers(0, 5000, ROWS)]
    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        np.savetxt(file.name, np.column_stack(rows), fmt="%d", delimiter=",", header="__time,advertiser,user_id,price", comments="")
        start = time.time()
        baton("load", TABLE, file.name, "--holds", "events")
        print(f"loaded in {time.time() - start:.1f} s")
    report("raw")
    table.update(summaries=[{"by": ["advertiser"], "aggregates": aggregates}], keep={"raw": "1d", "grain": "30m", "sample": 0})
    baton("table", "update", "-", "--yes", text=json.dumps(table))
    start = time.time()
    while ask(f"SELECT COUNT(*) FROM sys.segments WHERE table_name = '{TABLE}' AND origin <> 'rollup'")["rows"] != [[0]]:
        time.sleep(0.5)
    print(f"rolled up in {time.time() - start:.1f} s")
    report("rolled up")


main()
