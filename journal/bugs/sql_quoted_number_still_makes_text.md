# A quoted number still makes text in some places (open)

**How it showed.** The `MAX` of 9 and 100 is 9 if a quoted number stands in a nested `CASE`, or in a branch of a `UNION` with `GROUP BY`, `VALUES` or `WITH`.
A date in a `UNION` with `NULL` shows as a time.

**Found by** a review of the fix for `sql_quoted_number_makes_case_text`.

**Cause.** `crates/sql/src/conversions.rs` looks only at a branch's top projection, and at a `CASE`'s own results. A `UNION` gives dates only if all its branches do.

**Why it stays.** No fix was built, for lack of time.

**Test.** `testing/bugs/repro/sql_quoted_number_still_makes_text.py`, which is expected to fail.

**Cost.** None.
