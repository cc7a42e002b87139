# A quoted number still makes text in some places

**How it showed.** The `MAX` of 9 and 100 is 9 if a quoted number stands in a nested `CASE`, or in a branch of a `UNION` with `GROUP BY`, `VALUES` or `WITH`.
A date in a `UNION` with `NULL` shows as a time.

**Found by** a review of the fix for `sql_quoted_number_makes_case_text`.

**Cause.** `crates/sql/src/conversions.rs` looks only at a branch's top projection, and at a `CASE`'s own results. A `UNION` gives dates only if all its branches do.

**Fix.** There is one rule: numbers in quotes never make text of other numbers. `crates/sql/src/origins.rs` follows a string through every kind of plan and every
choice. If all its values are such literals, a `CASE`, `COALESCE`, `NULLIF`, `GREATEST` or `LEAST` that has them written in it reads them as numbers. Any other meeting with
numbers is refused once the query is planned. A branch of a `UNION` that has only nulls has no say in whether a column holds dates.
The elements of an `ARRAY` follow the same rule, and the search goes through `UNNEST`.

**Test.** `testing/bugs/cases/sql_quoted_number_still_makes_text.yaml`.

**Cost.** A column of `VALUES` or `WITH` that has only numbers in quotes needs a cast beside a number in a `CASE` or its like.
