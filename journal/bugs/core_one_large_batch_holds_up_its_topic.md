# One large batch holds up its topic

**How it showed.** After one batch of 15 MB in one of 40 partitions, the small events of the others took 25 s and more to show, and the status showed no problem.
In 0.4.0 they took 1.3 s. No release had this bug.

**Found by** an independent test of the bound on large batches.

**Cause.** A large batch was remembered for the whole topic. So every reader closed its consumer and queued for a large turn, even with a backlog of ten small records.
They opened again one at a time, in about 0.7 s each.

**Fix.** Each reader goes by what its own client has met (`Expectation` in `log/src/kafka/large_batches.rs`), also if that client failed to open for want of a slot.
The expectation ends only while the reader reads, so a long wait for a turn does not lose it.

**Test.** The script of this name, and `an_expectation_outlasts_its_client_and_ends_only_by_reading`.

**Cost.** If all partitions have large batches, each finds that out for itself, which takes one more opening of its consumer. The slots bound the memory until then.
