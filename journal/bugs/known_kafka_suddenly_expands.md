# A topic that suddenly compresses far better takes an ingester past its memory

**How it showed.** 53 MB of plain records were followed by zstd records that shrink several thousand times, and one reply passed
`--memory`.

**Cause.** The size of a reply follows from the records before it, and librdkafka inflates all of a reply at once.

**Fix.** None: the bug is open. Replies that are small enough for any records cannot keep up with a busy partition: see
[durable_distant_kafka_falls_behind](durable_distant_kafka_falls_behind.md). It needs a client that inflates one batch at a time.

**Test.** The script, which is expected to fail.

**Cost.** None.
