"""`--replace` with a compressed CSV file that has neither names nor rows now removes all the rows. 0.4.0 refused it.

pandas writes just `""` for a frame without columns, as after a fetch that gave nothing.
Promise: docs/guides/loading.md: "A replacement is refused if all its files are empty or blank."
Cause: `survey` in crates/import/src/load/mod.rs passes over a compressed file whose names are all empty, and `refuse_blank_replacement` in
crates/cli/src/load/input.rs does not take quotes and separators for blank.
Right: the load is refused, as that of the uncompressed file is.
"""
import gzip

from _connect_kit import said
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, now_ms, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        def replace(name, content):
            done = c.cli("load", "t", c.file(name, content), "--replace", "all", check=False)
            return c.rows("SELECT COUNT(*) FROM t")[0][0], said(done)

        c.create("t", {"amount": "long"})
        for blank in [b'""\n', b",,\n"]:
            c.load("t", [{"__time": now_ms(), "amount": 1}], "--replace", "all")
            need(replace("day.csv", blank)[0] == 1, "the uncompressed file removes the rows too")
            rows, told = replace("day.csv.gz", gzip.compress(blank))
            promised(rows == 1, f"a compressed {blank} left {rows} rows: {told}")


run(main)
