# A leaf with quantiles of whole numbers was never purged

**How it showed.** After a deletion, the job that rewrites a rolled-up day kept failing, since its summary "outgrows a job's memory". The deleted cells stayed in the file.

**Found by** a tester of the fix for [sql_quantile_of_a_bell_is_far_from_its_rank](sql_quantile_of_a_bell_is_far_from_its_rank.md), which had made it far more likely.

**Cause.** A sketch that is built from rows takes 2 bytes for most buckets. One that was read from a leaf took 16, unless its values were widely spread.

**Fix.** Each sketch that is read gets the same form as one that is built (`merge` in `crates/scan/src/sketch/quantiles/mod.rs`).

**Test.** `testing/bugs/repro/life_leaf_of_quantiles_is_never_purged.py`.

**Cost.** The first sketch of each group is rearranged once. Not measured.
