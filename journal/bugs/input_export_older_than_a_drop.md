# An export was shaped twice if one of its columns had been dropped or renamed since

**How it showed.** `n * 2` was applied again, without a question.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A file looked like an export only if all its fields were columns now.

**Fix.** The names that columns have had count too.

**Test.** `an_export_is_doubted_after_one_of_its_columns_was_dropped_or_renamed` in `import/tests/infer.rs`.

**Cost.** Some more files need `--holds`.
