# Compression: dictionaries, blocks, and searches that skip

Strings were stored as they are, and each block was packed at the width of its range. A tracing table took 76 bytes a row and a
clickstream 65, where ClickHouse with hand-picked types and codecs takes 34.5 for both. URLs of 1 kB took 1 kB.
[docs/reference/segment-format.md](../docs/reference/segment-format.md) describes what replaced that; this says why.

Unless it says otherwise, a figure is from one thread of a 32-core EPYC machine whose load average was 50 to 100, as the best of three
runs. Times are therefore rough, and only large ratios mean anything. Bytes are exact.

```sh
cargo run --release -p baton-segment --example measure -- TABLE.json FILE.parquet...     # LIGHT=1: as before
crates/segment/examples/long_urls.py 100000 > urls.txt
cargo run --release -p baton-segment --example measure -- --lines urls.txt
```

## Where the bytes went

Bytes a row in one file of about 3 million rows of the benchmark's `traces` and `shop`, with no sort key:

| Column | Blocks before | after | Dictionary before | after | What did it |
|---|---|---|---|---|---|
| `span_id`, unique | 2.77 | 2.77 | 19.25 | 6.03 | ids |
| `parent_span_id` | 2.52 | 1.29 | 6.57 | 2.15 | runs, ids |
| `trace_id` | 2.40 | 0.41 | 3.89 | 1.60 | runs, ids |
| `http_url` | 0.73 | 0.73 | 7.44 | 1.05 | symbols |
| `__time` | 2.22 | 0.83 | | | a line |
| `duration_ms` | 4.06 | 4.00 | | | nothing: six decimals of noise |
| `page_url` | 2.65 | 2.65 | 21.20 | 3.04 | symbols |
| `visitor_id`, a long | 6.52 | 1.44 | | 0.10 | a table in each block; the Bloom filter |

Dictionaries were 60% of `traces` and half of `shop`. Most of the rest was values that repeat within a block.

| Bytes a row | Before | After | With a sort key |
|---|---|---|---|
| `traces` | 76.2 | **34.0** | tenant 35.4; tenant, service 36.6; region, service, operation 38.2 |
| `shop` | 65.5 | **32.1** | seller 31.6; country, category 36.0 |
| `adx` | 21.9 | **18.0** | advertiser 19.1 |

**Four of those five sorted orders of `traces` and `shop` miss 34.5.** Sorting scatters the times (3.4 bytes in place of 0.8) and
breaks the runs of ids, which costs more than the sorted columns save. The generator's times are also smoother than real arrivals, so
a real table would gain less from the line. Smaller files repeat more of their dictionaries: straight after `baton load`, in files of
300,000 to 600,000 rows, deep storage held 35.1 bytes a row for `traces` and 35.5 for `shop`, against 82.7 and 78.1 before.

## Text: compressed pages, or a symbol table

Commit e74c874 has both, with switches (`DICTIONARY=plain|symbols|pages`, `PAGE`, `HISTORY`, `LZ4`). Each cell is the dictionary's bytes
a row, then nanoseconds for a value gathered at random, and for one walked in order, which is what a search with LIKE does.

| | `http_url`, 1.1 million rows | 156,000 real file paths | 100,000 generated URLs of 1 kB |
|---|---|---|---|
| Plain | 8.34; 22; 7 | 78.3; 31; 11 | 1,056; 200; 170 |
| **Shared prefixes and symbols (FSST)** | **1.26; 19; 17** | **17.1; 53; 27** | 481; 1,200; 500 |
| zstd, pages of 16 KiB | 1.06; 7,400; 100 | 8.4; 6,700; 66 | 253; 16,500; 1,100 |
| **zstd, pages of 4 KiB and a shared history** | 1.18; 4,200; 110 | 9.9; 4,000; 87 | **204; 5,500; 1,400** |
| zstd, each value alone, with the history | 7.78; 790; 360 | 55.5; 940; 270 | 254; 2,900; 2,300 |
| LZ4, pages of 4 KiB with the history | 1.76; 2,400; 44 | 13.0; 2,400; 62 | 267; 5,100; 800 |

Symbols won. A group-by fetches strings in the order of its rows, and there pages are 50 to 400 times slower, to save between a twentieth
and a half of what is left. A large compressed dictionary is also no slower at random than a plain one, since more of it stays in the cache.
Pages would need a cache of decompressed values to be usable, and that is memory to bound and share out.

Long values are the exception. What they repeat is far longer than a symbol's eight bytes, so symbols only halve them, while the gap in
speed shrinks to five times. So pages stay for values of 256 bytes or more, where they halve what symbols take. zlib takes 166 bytes on the
whole file of those URLs. **The price is real:** reading such a column in the order of its rows is about 27 times slower than it was, and
searching it 8 times. Looking one value up takes 70 µs, so a long `IN` list is tested row by row instead. LZ4 and the switches were removed in 8a39015.

The `fsst-rs` crate trains the table and compresses. Decoding is ours, because the crate's decoder trusts its input. A value shares its
prefix with the first of its group of 32, and not with the value before it, so reading one never decodes its neighbours. LIKE decodes and
then searches; matching on the symbols themselves was not built.

## Ids

As symbols, `span_id` took 9.05 bytes a value and in zstd pages 7.9. As numbers it takes 6.03, since sorted random numbers lie close to a line.
With its code that is 8.8 bytes, for 8 bytes of randomness: sorting takes out of the dictionary about what the codes add, so unique columns
needed no form of their own. Ids of varying length (`shop-7`, `shop-12`), and columns with even one value of another shape, fall back on symbols.

The aim was 15 ns for each string gathered. Ids take 11 to 20 ns and symbols 17 to 25 in the quieter runs, where large plain dictionaries took 31 to 41.
Spelling digits with a plain array, left to the compiler, took twice as long as the shifts that it replaced; it now uses SSE2.

## Blocks

Nanoseconds to unpack a block of 1,024: plain 45 to 80, runs 170, a line 180, a table 370 to 730. So each form must save enough
(`write/block.rs`). Tables were first allowed when they saved a quarter. That took 0.86 bytes from `price` and made it seven times slower to
unpack, so they must now halve a block. Exceptions were expected to shrink long-tailed measures and hardly do, since a smooth tail has no width
at which few values are left over. They stay for true outliers, and for doubles of which a few are not short decimals. Keys must order as their
values do, so such a column keeps the doubles' bits as keys, and each block stores its own decimals.

Checkpoints, bundles and seals use none of the new forms. They are soon replaced, ingestion should not pay for them, and a lost one must be
rebuilt byte for byte, which would otherwise depend on the versions of two libraries.

## What it costs

Real clusters with 20 million rows, run side by side before and after, in CPU seconds. The queries are each of the workload's templates five
times from raw rows. The later run also answered each once more, to check it (64 checked, none wrong). Compaction ran during both.

| | `baton load` before | after | The cluster during the queries, before | after |
|---|---|---|---|---|
| `traces` | 39.4 | 41.4 | 52.8 | 48.7 |
| `shop` | 38.3 | 39.8 | 62.8 | 61.8 |
| `adx` | 18.5 | 18.3 | 12.6 | 13.9 |

That shows no large change overall. It is too coarse to show a change in one dashboard's query, and that was not measured on a quiet machine.

Opening a column used to check its whole dictionary. Now every encoding is safe to read whatever its bytes are, and order and UTF-8 are checked by
`verify`, which every upload passes. The extent's checksum is still computed on first use.

## Searches

`LIKE` tested one value at a time, in each thread anew, and read every block. Testing a whole dictionary first would be wrong for a dashboard that
selects a hundred rows, and could not be cancelled. So values are tested in batches as rows bring them, and once a row has come for every eighth
value, each further row sweeps four more (`scan/src/select/like_codes.rs`). After the sweep, blocks without a matching code are skipped. The threads of
a scan share the verdicts. Nothing is kept afterwards, so a rare word still costs one pass over each file's dictionary. The two ratios are reasoned, not tuned.

A string id already skipped the files whose dictionaries lack it. A numeric id had nothing like that, so columns of widely scattered longs get a Bloom
filter of ten bits for each distinct value. Narrower ones, such as `adx`'s 26-bit `user_id`, get none: it would add over a third to the column.
