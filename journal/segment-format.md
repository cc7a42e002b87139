# Our own segment format, not Parquet

Trade-off 1. The layout is in [docs/reference/segment-format.md](../docs/reference/segment-format.md).

## The problem

The same file must be built every second from 12,000 events, merged several times, filtered to one tenant in microseconds,
and scanned at billions of rows a second, within 23 bytes a row.

## Against Parquet

Commit `d957a4a` has `examples/versus_parquet.rs`; `3cc69ee` removes it. It writes the same sorted rows both ways and asks
both the same questions, in memory, on one thread:

```sh
git checkout d957a4a
cargo run --release -p baton-segment --example versus_parquet -- \
    table.json bid_micros country advertiser=adv-100 publisher=pub-100 history/*.parquet
```

The rows are 7.4 million of the `adx` workload over nine days; the table is sorted by `advertiser` with an index on
`publisher`. Each time is the least of nine, and the median of three such runs, on a Xeon with AVX-512 that was busy with other
work. The answers were equal. Parquet (arrow-rs 60) had one row group, strings read as dictionary arrays, and its metadata and
page statistics decoded beforehand.

| | Bytes a row | Sum | Sum by country | One advertiser | One publisher |
|---|---|---|---|---|---|
| Segment | 20.7 (19.6 without the index) | 0.81 ms | 6.2 ms | 71 µs | 0.88 ms; 92 µs by index |
| Parquet, plain longs | 50.0 | 5.4 ms | 14.0 ms | 262 µs | 13.6 ms |
| Parquet, delta longs | 21.1 | 9.5 ms | 18.3 ms | 296 µs | 19.1 ms |
| The same, pages of 1,024 rows, not 8,192 | 21.8 | 12.8 ms | 26.7 ms | 256 µs | 24.3 ms |
| Delta longs and zstd | **16.6** | 10.5 ms | 28.9 ms | 412 µs | 36.8 ms |

At the same size Parquet is 3 times slower where grouping dominates, 4 times on the sort key, and 20 times on a filter that the
sort key does not serve, because it must decode values that we compare while packed. (The plain sum flatters us: it used a
kernel that added packed values, which no scan came to need and which is gone.) Parquet with zstd is a fifth smaller, and wins
if disks are what is short. Vortex was not tried. A hand-written Parquet decoder would close part of the gap, but would be
as much code as this reader, and would still lack sorted dictionaries and cheap access to single rows.

## Choices within the format

- **Every value is an ordered `i64` key.** One set of kernels and one kind of bounds serve all types.
- **Plain horizontal packing**, not an interleaved layout. Any value is one load, and with VBMI a vector of them is a permute and a
  shift. Comparing a block of 1,024, from a 7.4-million-row column:

  | | 3 bits | 14 bits |
  |---|---|---|
  | AVX-512 | 35 ns | 100 ns |
  | AVX2 | 140 ns | 155 ns |
  | Portable | 1,470 ns | 1,490 ns |

  There are no NEON kernels, so ARM gets the last line.
- **Plain dictionaries**, not front-coded: a value is a slice of the file. They are why small files miss the target. Sorted by
  country, ad size and advertiser, with the index, a row takes 21.5 bytes in a file of 7.4 million rows, 24.1 at 0.8 million, and
  36 in a checkpoint (with its offset). So compaction must reach millions of rows.
- **Sparse blocks** are used only where they more than halve a block. They unpack two to three times slower than dense ones.
  They help only if the common value is null or the block's least.
- **Elias-Fano row lists** cost 1.2 bytes a row for 10,000 publishers, where packed row numbers would take 2.9. Checkpoints get none:
  at about 0.1 µs a block, comparing all twelve leaves nothing worth saving.
- **Checking every key against its block's bounds on first use**, not only the checksum. Scans then index arrays by code without
  fear of a forged upload. A whole file takes 6 ns a row, or 11 with an index. The price is that the first selective read of a cold file
  reads whole columns.

## The writer

One thread, nanoseconds a row, least of five, on the same busy machine (`examples/measure.rs`). The range is over sort keys and
the index.

| | First version | Now | Aim |
|---|---|---|---|
| Parse an event | 560 | 420–450 | 500 |
| Write a checkpoint | 330 | 150–180 | 400 |
| Merge eight files | 150–210 | 180–230 | 200 |
| Arrow to file | | 470–520 | 600 |

A merge's peak memory is 56 bytes a row, output included: it holds one column at a time.

- The first profile had `memcmp` beside the parser at the top. Now the parser remembers the bytes that led up to each member in
  the last record, and values up to 32 bytes are hashed and compared as two masked words. Dictionaries are sorted by integer prefixes.
- We expected the same to speed up merges. It did not: the difference above is within this machine's noise, and the three-column key with
  an index still misses the aim.
- Interning Arrow strings in groups of 64, touching their memory first, took gathering from 330–360 to 220–280 ns a row.
- Verifying an index by rebuilding it made `verify` take 56 ns a row. Comparing sums of seeded hashes made it 11.

## What went wrong

- **Release builds rejected every event**, while all tests passed. rustc 1.95 deletes a comparison with a constant whose result is
  both cast to an integer and branched on (rust-lang/rust#158206); overflow checks happen to hide it. It was found when the timing
  example first ran. The parser no longer has that shape, and tests must be run with `--release` too.
  The bug leaves a `bool` that is read but never assigned in `--emit=mir`. One search for that, through the 199,000 functions
  of the release build and its dependencies (the standard library aside), found no other case. New code can bring one, so
  `scripts/test` repeats it for our own crates, with `scripts/find-miscompiled`.
- The differential test against serde_json found that half a surrogate pair in a field that is ignored cost the whole event.
- To stop a tiny forged footer from claiming gigabytes, constant columns lost their zone bounds, and scans that asked for them panicked.
  The scan crate's generated tests found it.
