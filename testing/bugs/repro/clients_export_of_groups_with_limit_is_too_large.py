"""The export of a large group-by works, but is `too_large` once a `LIMIT` asks for fewer of its groups, although nothing is sorted.

Promise: LQ6 (docs/guides/long-queries.md): an export may have any number of rows, unless it only sorts a table or its groups.
Cause: probably the limit is pushed into the group-by's scan, which `stream_plan` in crates/sql/src/run/stream/plan.rs can then not cut into shares.
Right: it gives that many rows.
"""
from _drivers_kit import make_big
from harness import Cluster, need, promised, run

GROUPS = "SELECT s, COUNT(*) AS n FROM big GROUP BY s HAVING MAX(id) > 100"


def main():
    with Cluster("--threads", "2", "--memory", "1GiB", "--ingesters", "1") as c:
        make_big(c)
        done = c.cli("export", GROUPS, f"{c.dir}/all.parquet", check=False)
        need(done.returncode == 0, f"the export without a limit failed: {done.stderr}")
        done = c.cli("export", f"{GROUPS} LIMIT 1000000", f"{c.dir}/some.parquet", check=False)
        promised(done.returncode == 0, f"the export of fewer rows failed: {done.stderr.strip()}")


run(main)
