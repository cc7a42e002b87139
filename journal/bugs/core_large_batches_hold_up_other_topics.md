# Large batches hold up other topics

**How it showed.** One batch of 15 MB in each of a topic's 48 partitions held up another table's events for 29 s. No release had this bug.

**Found by** an independent test of the bound on large batches.

**Cause.** Each of those partitions queued for a turn of 256 MiB of `--kafka-memory`, and the other topic's reader waited behind them all.

**Fix.** None yet. Letting only one reader at a time into the budget's queue for a large turn cut the wait to 3 s. It was left out, since in its one run
`known_large_kafka_batches_outgrow_memory` did not get its topic read. Whether the change caused that is not known.

**Test.** The script of this name.
