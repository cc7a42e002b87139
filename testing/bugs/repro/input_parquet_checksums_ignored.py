#!/usr/bin/env python3
"""A damaged Parquet file is loaded with wrong values, although its pages have checksums that show the damage.

Promise: README.md: "It is never silently wrong". docs/guides/loading.md: one bad record fails the whole load. The same flipped bit in
a gzip, bzip2 or zip file does fail it. Spark and parquet-java write these checksums by default.

Cause, as seen from outside: the CRC in a page's header is not compared.

Right: the load fails, and stores nothing. The sound file still loads.
"""
import pyarrow, pyarrow.parquet
from _input import *

AMOUNT = 1_234_567_890


def main():
    with Cluster(*SMALL) as cluster:
        cluster.create("t", {"amount": "long"})
        rows = pyarrow.table({"__time": [now_ms()] * 100, "amount": range(AMOUNT, AMOUNT + 100)})
        pyarrow.parquet.write_table(rows, sound := f"{cluster.dir}/sound.parquet", write_page_checksum=True, compression="none", use_dictionary=False)
        content = bytearray(open(sound, "rb").read())
        content[content.index((AMOUNT + 50).to_bytes(8, "little")) + 4] ^= 1
        done = cluster.cli("load", "t", cluster.file("damaged.parquet", bytes(content)), check=False)
        stored = cluster.rows("SELECT COUNT(*), MAX(amount) FROM t")[0]
        promised((done.returncode, stored) == (1, [0, None]), f"the load exited with {done.returncode}, and the count and the greatest amount are {stored}, where {AMOUNT + 99} was written")
        cluster.cli("load", "t", sound)


run(main)
