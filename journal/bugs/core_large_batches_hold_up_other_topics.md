# Large batches hold up other topics

**How it showed.** One batch of 15 MB in each of a topic's 48 partitions held up another table's events for 29 s. No release had this bug.

**Found by** an independent test of the bound on large batches.

**Cause.** Each of those partitions queued for a turn of 256 MiB of `--kafka-memory`, and the other topic's reader waited behind them all.

**Tried.** Letting only one reader at a time into the budget's queue for a large turn cut the wait to 3 s. But each ordinary turn still waited for a large one to end.

**Fix.** Large turns have a queue of their own, and at most half of the memory (`Buffers` in `log/src/kafka/prefetch.rs`). In one run, 33 bursts of the other topic each showed within 0.9 s.

**Test.** The script of this name, and `an_ordinary_turn_does_not_wait_behind_large_ones`.

**Cost.** Half as many partitions with large batches are read at once. With less than 512 MiB of `--kafka-memory`, ordinary turns can now take half of it beside a large one.
