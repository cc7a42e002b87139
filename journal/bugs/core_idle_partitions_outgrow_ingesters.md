# Idle partitions outgrow ingesters

**How it showed.** Each partition takes about 60 KB that no budget counts, so six empty tables of 4,096 partitions take an ingester of 1 GiB beyond
its --memory.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `Ingester::assign` in crates/ingest/src/lib.rs starts `run_partition` for each, whose future holds the state of all its duties.

**Fix.** The futures of leading, saving, sealing and stopping are boxed, so they exist only while they run. That halves an idle partition: the script's 24,576 took 744 MiB.
Beyond as much memory as the tails and their encoding have, further partitions wait, and say so. Their memory is not taken out of those budgets, since that would slow
clusters which fit today. So a node with over ten thousand partitions for each GiB, and all its budgets full, can still pass `--memory`.

**Test.** The script of this name.

**Cost.** An allocation for each checkpoint and each look for a merge.
