# Different aggregates were refused as duplicates

**How it showed.** Two aggregates that differed only in a subquery, or in the brackets of `AND` and `OR`, got "duplicate field name".

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** DataFusion names an aggregate's column after its text, and leaves those parts out.

**Fix.** Those parts get a label (`aggregate_names.rs`).

**Test.** `crates/sql/tests/sql/cases/plans.txt`.

**Cost.** None.
