"""What the benchmarks of queries share: tables that DuckDB generates, and timed runs whose answers are checked."""

import dataclasses
import os
import pathlib
import statistics
import time

import duckdb

from .harness import Cluster, comparable, is_close, wait_until


class Refused(Exception):
    """Baton gave an error in place of an answer. The argument is its code."""


@dataclasses.dataclass
class Run:
    cpu_ms: float
    latency_ms: float

    def __repr__(self) -> str:
        return f"{self.cpu_ms:.0f}/{self.latency_ms:.0f}"


def median(runs: list[Run]) -> Run:
    return Run(statistics.median(it.cpu_ms for it in runs), statistics.median(it.latency_ms for it in runs))


def cpu_ms(pid: int) -> float:
    """Of a process and its children, living or not."""
    process = pathlib.Path(f"/proc/{pid}")
    try:
        children = [int(child) for file in process.glob("task/*/children") for child in file.read_text().split()]
        ticks = sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:15]))
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return ticks * 1000 / os.sysconf("SC_CLK_TCK") + sum(map(cpu_ms, children))


def load(cluster: Cluster, oracle: duckdb.DuckDBPyConnection, tables: dict[str, str]) -> None:
    """Gives both sides each table's rows. In the query that makes them, `draw(i, k)` is row i's k-th random fraction."""
    oracle.execute("CREATE MACRO draw(i, k) AS (hash(hash(i * 8 + k)) >> 11) / 9007199254740992")
    for name, rows in tables.items():
        file = cluster.folder / f"{name}.parquet"
        oracle.execute(f"COPY ({rows}) TO '{file}'; CREATE TABLE {name} AS FROM '{file}'")
        cluster.run("load", name, file, *([] if "__time" in oracle.table(name).columns else ["--fixed-time", "2020-01-01"]))
        file.unlink()
    wait_until("the tables settle", lambda: cluster.request("/v1/status")["settled"])


def time_baton(cluster: Cluster, sql: str, expected: list[tuple], **options: object) -> Run:
    """Runs the query on raw rows, without the cache, and checks its answer."""
    cpu, start = sum(cpu_ms(node["pid"]) for node in cluster.nodes), time.monotonic()
    reply = cluster.ask(sql, cache=False, summaries=False, **options)
    latency = (time.monotonic() - start) * 1000
    run = Run(sum(cpu_ms(node["pid"]) for node in cluster.nodes) - cpu, latency)
    if "rows" not in reply:
        print(reply["message"], flush=True)
        raise Refused(reply["code"])
    given = reply["rows"]
    assert is_close(*(sorted(map(comparable, it)) for it in (given, expected))), f"{sql}\ngave {given[:50]}\nfor {expected[:50]}"
    return run


def time_duckdb(oracle: duckdb.DuckDBPyConnection, sql: str) -> Run:
    cpu, start = time.process_time(), time.monotonic()
    oracle.execute(sql).fetchall()
    return Run((time.process_time() - cpu) * 1000, (time.monotonic() - start) * 1000)
