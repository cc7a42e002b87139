# A topic that suddenly compressed far better took an ingester past its memory

**How it showed.** 53 MB of plain records were followed by zstd records that shrink several thousand times, and one reply passed
`--memory`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The size of a reply followed from the records before it, and librdkafka inflates all of a reply at once.

**Fix.** The linker sends librdkafka's calls of its gzip, lz4 and zstd decompressors through `log/src/kafka/inflation.rs`, which
refuses a reply's further batches once it has inflated to 8 MiB. librdkafka fetches those again. So a batch that is not inflated counts
as damage only if it also fails as the first of a reply. Replies have their full size again, and the guessing of it is gone.

**Test.** The script, and `replies_that_are_inflated_in_part_...` in `crates/log/tests/logs/kafka.rs`.

**Cost.** It depends on three of librdkafka's internal functions, which an upgrade of that library must check, and holds on Linux only.
A topic that expands more than eight times has the ends of its replies sent again, after 20 ms. Its speed was not measured.
