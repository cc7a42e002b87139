# Dropped column cannot be forgotten

**How it showed.** Rolled-up days keep a dropped column in their samples for good, even days rolled up after the drop, and --forget refuses its name,
so a person's email stays in live segments after the erasure has ended.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: compaction leaves `Table::purgeable_columns` out, but the jobs that write and purge the samples of rolled-up days copy them
(crates/coordinator/src/upkeep). And `delete` in crates/api/src/http/changes.rs refuses to forget a dropped column.

**Fix.** Roll-ups and the rewrites of leaves leave out the same dropped columns as compaction. That cannot help where a rolled-up summary or a
sample's order still uses the column, so `--forget` also takes the name of a dropped column, and covers all the columns that were ever stored under a
name. A column that was renamed before its drop goes by its first name, which the refusal lists.

Blanking all dropped columns unasked was rejected: it would change what a pending deletion by such a column matches.

**Test.** The script of this name.

**Cost.** None.
