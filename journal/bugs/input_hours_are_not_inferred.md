# Inference took `2027-01-04T10` for a code

**How it showed.** A file whose times had only hours had no time column.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only a colon counted as a time of day.

**Fix.** A `T` does too.

**Test.** `a_column_gets_the_narrowest_type_that_loses_nothing` in `import/tests/infer.rs`.

**Cost.** None.
