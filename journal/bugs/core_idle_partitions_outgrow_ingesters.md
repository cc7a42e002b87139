# Idle partitions outgrow ingesters

**How it showed.** Each partition takes about 60 KB that no budget counts, so six empty tables of 4,096 partitions take an ingester of 1 GiB beyond
its --memory.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Ingester::assign` in crates/ingest/src/lib.rs starts `run_partition` for each, whose future holds the state of all its duties.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
