# Dropped column cannot be forgotten

**How it showed.** Rolled-up days keep a dropped column in their samples for good, even days rolled up after the drop, and --forget refuses its name,
so a person's email stays in live segments after the erasure has ended.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: compaction leaves `Table::purgeable_columns` out, but the jobs that write and purge the samples of rolled-up days copy them
(crates/coordinator/src/upkeep). And `delete` in crates/api/src/http/changes.rs refuses to forget a dropped column.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
