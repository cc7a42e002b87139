"""A 32-bit float of Parquet that is exactly 1073741824 is stored as 1073741800, also in a `long`. 0.3.1, DuckDB and pandas keep it.

Promise: docs/reference/table-file.md: "A 32-bit float keeps its digits". As a parameter it stays whole: clients_whole_float4_parameter_changes.py.
Cause: `double_of_float` in crates/decode/src/numbers.rs goes through the shortest text, which pads its digits with zeros. Avro and Protobuf use it too.
Right: a whole number stays as it is.
"""
import pyarrow as pa
import pyarrow.parquet as pq
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

SIZES = [1024, 134217728, 1073741824]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        for name, kind, judge in [("wide", pa.float64(), need), ("narrow", pa.float32(), promised)]:
            c.create(name, {"whole": "long", "real": "double"})
            sizes = pa.array(map(float, SIZES), kind)
            need(sizes.to_pylist() == SIZES, "the file does not hold the sizes exactly")
            pq.write_table(pa.table({"__time": ["2026-01-01"] * 3, "whole": sizes, "real": sizes}), f"{c.dir}/{name}.parquet")
            c.cli("load", name, f"{c.dir}/{name}.parquet", "--holds", "events")
            rows = c.rows(f'SELECT whole, "real" FROM {name} ORDER BY 1')
            judge(rows == [[it, it] for it in SIZES], f"{SIZES} as {kind} were stored as {rows}")


run(main)
