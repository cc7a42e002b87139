# Compacted objects count twice after a changed expression (open)

**How it showed.** Two objects of 100 rows were loaded, a column's `as` or `from` was changed, and the two were compacted into one. The next load gave 400 rows.

**Found by** an independent test of the check for compacted objects.

**Cause.** `GoneRows::new` in `import/src/load/repeats.rs` takes rows as comparable if the columns' names and types agree, however they are filled.

**What was tried.** Nothing yet. Hashing the records as the source has them, and not the stored rows, would make the check independent of the table's definition.

**Test.** `testing/bugs/repro/connect_compaction_after_changed_expression_counts_twice.py`, which is expected to fail.
