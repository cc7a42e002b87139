"""The errors of rank of `APPROX_QUANTILE` in a running cluster, and whether it answers for many groups. $BATON names the binary."""
import bisect
import pathlib
import sys

import duckdb

sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "testing/bugs/repro"))
from harness import DAY, Cluster, now_ms, run

ROWS = 8_000_000
BELL = "sqrt(-2 * ln(1 - random())) * cos(2 * pi() * random())"
COLUMNS = {
    "latitude": f"if(i % 20 > 0, 48.86 + 0.02 * {BELL}, 125 * random() - 55)",
    # Most rows have one of a few values, as the shops of one city do.
    "shops": "if(i % 20 > 0, 48.85 + i % 7 / 1000, 125 * random() - 55)",
    "latency": f"exp(4 + 0.6 * {BELL})",
}


def main() -> None:
    with Cluster("--memory", "1GiB", "--threads", "2", "--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"host": "long", **dict.fromkeys(COLUMNS, "double")}, replicas=1, tuning="off")
        values = ", ".join(f"({value})::double AS {name}" for name, value in COLUMNS.items())
        duckdb.execute(f"CREATE TABLE t AS SELECT epoch_ms({now_ms() - DAY} + i) AS __time, i % 1000 AS host, {values} FROM range({ROWS}) r(i)")
        duckdb.execute(f"COPY t TO '{c.dir}/t.parquet'")
        c.cli("load", "t", f"{c.dir}/t.parquet", "--holds", "events")
        fractions = [n / 20 for n in range(1, 20)]
        for name in COLUMNS:
            exact = duckdb.execute(f"SELECT {name} FROM t ORDER BY 1").fetchnumpy()[name]
            [given] = c.rows(f"SELECT {', '.join(f'APPROX_QUANTILE({name}, {it})' for it in fractions)} FROM t")
            ranks = [(bisect.bisect_left(exact, it) / ROWS, bisect.bisect_right(exact, it) / ROWS) for it in given]
            print(name, f"{max(max(low - it, it - high, 0) for it, (low, high) in zip(fractions, ranks, strict=True)):.2%}")
        status, reply = c.sql("SELECT host, APPROX_QUANTILE(latency, 0.99) FROM t GROUP BY 1", timeout_ms=100_000)
        print("by host", status, reply.get("message") or reply.get("stats"))


run(main)
