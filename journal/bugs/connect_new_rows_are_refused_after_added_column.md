# New rows are refused as repeats after an added column (open)

**How it showed.** A loaded object left its folder, and the table got a column. An object with other ids of the same date was then refused. 0.4.0 loads it.

**Found by** an independent test of the check for compacted objects.

**Cause.** Once the columns differ, `Watch::look_at` in `import/src/load/repeats.rs` compares only the rows' times.

**What was tried.** Nothing yet. Hashing the records as the source has them, and not the stored rows, would make the check independent of the table's definition.

**Test.** `testing/bugs/repro/connect_new_rows_are_refused_after_added_column.py`, which is expected to fail.
