# Bits that rot after they were checked

**The problem.** A server maps its files, checks each column when it is first read, and trusts it from then on. A write to the file
is noticed by its change time, but a failing disk or cable leaves no such trace. A trial flipped one bit through a mapping, which
changes no time either. Queries gave wrong sums, and a merge then wrote the wrong value to deep storage under a valid checksum. The
good files were collected, so the sums stayed wrong after every server had been wiped.

## Jobs: check a copy, and use only the copy

| Option | Why or why not |
|---|---|
| Check the inputs again before the job | Rot between the check and the use gets through |
| Check them again after the job | A page that is misread once, evicted and read well the next time gets through |
| **Copy each column into memory, and check the copy** | Chosen. The bytes that are used are the bytes that were checked |

`Rows`, through which every file is written, copies one column of one input at a time, so merges, purges, seals and bundles need
little more memory than before. Filters and summaries read a `Segment::private_view`, a few inputs at a time. A restore verifies a
copy of the whole file. Copying and checking cost 0.1 to 0.6 ns a value, where sorting and encoding cost tens.
The exception is a job that cuts 16 files along the sort key: it copies its inputs again for each output.

## Queries: check what was read, before the reply

Up to 0.3.0 a server checked the columns that scans had used every 2 s, *after* it had replied, and brokers dropped the partials that it
did not confirm. That cost almost nothing, but first answers were wrong, and exports and asynchronous results stayed so.

| Option | Why or why not |
|---|---|
| Check whole columns before the reply | A look-up of one id would pay for a dictionary and an index of many megabytes |
| Use the checksums of pages that files have | Only columns of 64 blocks or more have them, and no dictionary, index or Bloom filter does |
| Store a checksum for each block | A new format, which would leave all existing files out |
| Copy what is read, and check the copy | It would also see a bit that flips back at once, but dictionaries are read at random, and in place |
| **Keep a checksum in memory for each 8 KiB of an open column, and check those that were read** | Chosen |

The checksums are made when a column is first opened, and the file's own checksum is verified after them (`segment/src/rot.rs`).

- **Blocks** are noted by the selector, and checked a step later, while they are in the processor's cache (`scan/src/select/rot.rs`).
  Their entries in the directory are checked when the scan leaves the file.
- **Dictionaries, indexes and Bloom filters** mark the chunks that anybody reads, and a scan checks all marked chunks before it ends. The
  marks are shared because pools cache what one scan has looked up for the next.
- **An error** is reported only after the same check, and after a panic the whole file is verified.

These are microseconds of CPU time for a quarter of a file of two million rows, from
`cargo run --release -p baton-scan --example guard_cost`. The machine was busy, and the build had `opt-level = 2`.

| Scan | Unchecked | Checked |
|---|---|---|
| A sum of 20-bit values | 155 | 233 |
| A sum by 200 strings | 1,046 | 1,158 |
| A sum where a string has one value | 101 | 207 |
| One id, through an index | 3 | 18 |

The first use of a column reads it twice more than it did.

## Running CRCs of 1 KiB

A later profile of `adx`'s analysts had 42% of their CPU in these checks. XXH3 was compiled for SSE2, and a lone block of 2 KiB cost 8 or 16.
These are GB/s from the second-level cache of one Xeon core, the best of 15 runs:

| Bytes at a time | 256 | 512 | 1,024 | 2,048 | 8,192 |
|---|---|---|---|---|---|
| `xxhash-rust`, as before | 10 | 14 | 17 | 19 | 17 |
| `twox-hash`, XXH3 with AVX2 | 12 | 12 | 23 | 30 | 35 |
| `crc-fast`, CRC-32C | 13 | 23 | 28 | 43 | 65 |
| **`crc32fast`** | 22 | 29 | 34 | 50 | 63 |

Small chunks waste less, and large ones hash faster. Two levels of checksums would give both, but a CRC can go on from any earlier value. So each
chunk keeps the CRC of all bytes up to its end, and any run of chunks is one pass. Chunks of 1 KiB take 0.4% of an open column's size in memory.

Large chunks could have hidden a read that nobody noted. The generated test of rot passed 4,000 seeds with chunks of 8 bytes.

720d608 and b367f1a took turns on 16 quiet EPYC cores, with `baton bench load --rows 40e6 --days 90` and then
`baton bench run --events-per-s 100 --classes analyst --qps 300 --seconds 12`. The servers took 3.60, 3.78 and 3.90 cores before, and 3.17, 3.21 and 3.45 after.
That is 15% less, where the profile had let us hope for 30%. A single row still costs its whole block.

The CRC now takes 26% of the servers' CPU for these analysts, most of it waiting for cache lines that the scan itself never reads. A checksum for each line would spare those,
and has [since been built](searching-symbols.md). Blocks of times that a query does not need are no longer read or checked, which made no measurable difference to `adx`.

**Still open.** A bit that flips and flips back within one scan of a file leaves nothing to find. Nor does a fault in memory that is not
mapped, such as an ingester's tail or a partial. No cached partial is therefore used for more than a day.
