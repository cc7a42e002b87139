# A long --release-after never released a busy partition

**How it showed.** It was found by reading. With a delay of days, the log's disk would fill.

**Cause.** An ingester remembered only the last 4,096 values of `cut`, so none was ever old enough.

**Fix.** Older values are thinned out instead, which keeps any delay to within 2%. Releases are sent at least every 15 s.

**Test.** `a_busy_partition_remembers_...` in `crates/ingest/src/held.rs`.

**Cost.** None. The values are in memory, so the delay begins again if both ingesters of a partition restart.
