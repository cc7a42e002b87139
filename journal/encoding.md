# What it costs to encode a row five times

**An event takes 23% less CPU from Kafka to its summaries, where the aim was half. The bytes written to deep storage did not fall.**

A row is encoded for its checkpoint, for a bundle on each of two ingesters, for its seal, and for the first merge. The aims were half the CPU, and 2.5 bytes written for each byte kept,
without slower queries over fresh rows or a slower takeover.

`scripts/time-ingestion BATON --kafka HOST:PORT` streams 9.9 million of `baton bench`'s events through eight partitions, waits for their summaries, and checks the counts. Both builds ran at the same time,
three times, on 32 hyperthreads with a load of about 70:

| µs of CPU an event | Ingesters | Servers | All roles |
|---|---|---|---|
| dfc6888 | 4.01, 3.72, 3.63 | 1.29, 1.22, 1.05 | 5.46, 5.08, 4.82 |
| 9635143 | 3.09, 2.87, 2.79 | 0.94, 0.91, 0.77 | **4.19, 3.93, 3.70** |

On a quiet machine, with 8 cores for each, dfc6888 took 5.11, 5.49 and 5.22 µs, and 6321047 took 4.38, 3.84 and 3.88.
The servers' figure includes the same hours' [faster aggregates](aggregate-kernels.md). `baton load` takes 1.8 to 2.1 s of CPU for 5 million rows of Parquet, where it took 2.5, and 2.4 to 2.7 s for 2 million of NDJSON, where it took 3.3 to 3.4.
Files have the same bytes as before, so queries read what they read before.

## Each change

The figures are nanoseconds an event in single profiles, and move by a tenth from run to run.

| Change | Before | After |
|---|--:|--:|
| Sorted dictionaries are merged in pairs, by 15 bytes of each value and without a branch. They were hashed and sorted again (`segment/src/rows/runs.rs`) | about 550 | about 250 |
| Neighbouring keys are joined in vectors before they are packed (`write/block.rs`) | about 270 | about 160 |
| Time goes into the sort's one word, a few sorted runs are merged, and an index is sorted by counting (`write/sort.rs`, `index.rs`) | about 340 | about 240 |
| A fetched file has its checksums checked, and not its indexes against their columns. Only an upload could have those wrong | about 250 | about 30 |
| A value's first 32 bytes are four words. As two `u128` they were stored in halves and loaded whole, which stalls (`rows/words.rs`) | 470 | 260 |
| A staged row's values go into fixed arrays (`rows/values.rs`) | 170 | 105 |
| JSON's strings are searched 32 bytes at a time, and plain members have a loop of their own (`decode/src/json/leads.rs`) | 415 | 210 |

## What did not work

- **Looking values up without a branch** (not committed) took 330 ns, not 260. With both hyperthreads busy, the instructions count for more than the mispredictions.
- **Looking them up in one plain pass,** up to 8,192 values, took 315. Two fifths of that waited for the cache, so the misses overlap from 1,024 values on.
- **Merging instead of sorting** gains far less than we had guessed. A sort key of 26 bits takes three passes by radix, and eight runs take three rounds of merging. The cost was in the dictionaries.
- **A profile at 400 Hz hid a fifth of the time,** since many threads live for only milliseconds. At 4,000 Hz it agrees with the processes' own counts.

## What is left

The roofline is 0.9 µs: simdjson's pass and one load of Parquet. We are about four times from it, and no function has more than 8%.

| Share | Where | What it would take |
|--:|---|---|
| 25% | Servers: the merge, summaries, and fetching files | Summaries that are written from codes, not from strings |
| 21% | JSON and its dictionaries | A dictionary that outlives a checkpoint, at the price of memory for each partition |
| 20% | librdkafka, which allocates and locks for each record. A fifth of that is LZ4 | Our own reader of Kafka's batches, and so of its TLS and SASL |
| 17% | Checkpoints and bundles | A follower that copies its leader's bundle |
| 7% | Seals | See below |

XXH3 takes about 4% across these, since it is built for SSE2.

## Bytes

An event is written as about 43 bytes of checkpoint and 30 of seal. Servers write 29 more, and 22 are kept. Half of a checkpoint is its dictionaries, so the ratio grows as partitions get thinner.
**Three writes cannot cost less than three times the last,** so 2.5 needs one write fewer. The first two options below were built as a switch of `Compression` and run side by side, once. The switch was not committed.

| | Written for each byte kept | µs an event | Why not |
|---|--:|--:|---|
| As it is | 4.67 | 4.17 | |
| Seals compressed fully | 4.36 | 4.23 | Runs and tables take three to seven times as long to unpack, in the rows that are asked for most |
| Checkpoints too | 3.57 | 4.72 | The same, and bundles and seals must expand every dictionary |
| No first merge, only the hour's | about 3.5 | | The open hour would have ten times as many files |
| Seals as large as merged files | about 3.2 | | Tails would be eight times as long, in memory and for each query that is not cached |

Object stores charge for requests and for bytes that are kept, not for bytes that are written. So we keep the cheap encodings.

## A column that follows from another

It was worked out, and not built. In 5 million of these events, 371,203 domains decide 8,191 publishers. A map from the one's codes to the other's takes 0.12 bytes a row, where the publishers' blocks take up to 1.6 of a row's 20.
But reading a publisher would then unpack a domain and look it up in 600 KB. Such a look-up takes about 2 ns in the writer's profile, and unpacking 0.1 to 0.2.
The columns that follow from others are the coarse ones, which dashboards filter and group by most. Ten times the cost there is not worth 8% of the bytes.
