# Which rows are sealed when an ingester's memory is short

**Problem.** A soak of 0cc2578 without faults, with ingesters of 3 GiB, failed 7.4% of its queries in stalls about 160 s apart.

**Cause.** Pressure was one flag for the node. Under it every partition sealed all its rows. Sealed rows counted as pressure until they were dropped,
some seconds after their handoff, so the next few checkpoints were sealed too. A cached result can be updated only from rows above `cut`. So all of them
were computed again at once, beside 40 seals.

**Why memory was short at all.** A seal was due at 500,000 rows or after ten minutes, whatever the memory. For 40 partitions of 1,000 events/s that is up to
20 million rows, each in two ingesters. So below about 12 GiB, the emergency was the ordinary way to seal. And a row is dear in the tail:

| The benchmark's row | Bytes |
|---|---|
| In a compacted segment | 22.5 |
| In a seal of 9,500 rows, as a file | 45 |
| In the tail, at 625 rows a checkpoint | 93 |

Each small checkpoint has dictionaries of its own, and the row is there a second time in a bundle. That was left as it is: bundles are what makes the
tail cheap to scan ([density.md](density.md)), and only the last 30 s need to be in memory.

**Choice** (`ingest/src/pressure.rs`). One task chooses for all partitions. It counts only rows that are neither sealed nor chosen, so it stops as soon as
enough is on its way out. It takes the partition with the most rows older than the lag, and seals only those. If the rows within the lag do not fit,
the lag is shortened for all partitions alike.

Considered, and not built:

- *Strictly the oldest row first.* With uneven traffic it would seal thin partitions, whose few old rows free nothing. With even traffic it is the same.
- *A smaller `seal-rows`, from the memory divided by the partitions.* A busy partition would get as little as a thin one.
- *Cached results that survive a handoff,* by reading their missing offsets from the seal on a server. That works only until the seal is compacted, which is after
  ten seals, and it puts servers on the path of a refresh. No waves were left for it to cure. It would help dashboards that refresh less often than the lag.

**Measured** with `scripts/soak BATON 115 tight`, one run each, side by side on an overloaded machine. The new build was only lightly optimised, so its
CPU times are higher at rest, and latencies say little. Rows and CPU are means over 10 s, for one refresh of a dashboard.

| | 0cc2578 | Now |
|---|---|---|
| Rows in all tails, once memory is short | 9,787 to 1.45 million | 1.35 to 1.55 million |
| The shortest tail of a partition | 0 | 17 s |
| Rows read: before memory is short; at worst after | 61,000 to 121,000; 371,000 | 62,000 to 119,000; 130,000 |
| Scan CPU, likewise | 154 to 334 µs; 2,216 | 223 to 416 µs; 426 |
| Dashboards' p99 | 847 ms | 540 ms |
| Failed queries | 0 | 0 |

The old build failed no query here, where it had more cores than in the first soak. `scripts/soak BATON 360`, the first soak's load, failed none of 221,853
queries with the new build. Its tails levelled at 5.2 to 5.8 million rows from 150 s on, none was shorter than 30 s, and the rows of a refresh stayed within
111,000 to 125,000. Visibility was at most 1.4 s.


`scripts/soak BATON 1200` at ebe3ad5, with nodes of 3 GiB, failed none of 740,217 queries while 48.5 million events arrived. The 61 checked answers were right, and
visibility was at most 2.0 s. The machine's load was 25 to 70 from other work, so the run says little about latency: the dashboards' p99 was 132 ms, above the limit of 100.

**Left as it is.** A merged checkpoint has the age of its oldest row. Early seals allow for that, but a seal that is due by `chunk` can take rows of half the
lag's age. That is probably the 17 s above.

At 72af2026 the same soak ran with raised priority beside other work. None of 739,532 queries failed, and the 61 checked answers were right. The p99 was 31 ms for dashboards and 107 ms for analysts.
