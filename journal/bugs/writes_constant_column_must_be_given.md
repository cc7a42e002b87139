# A constant column had to be given

**How it showed.** `INSERT` demanded a column whose `as` is `TRUE`, a date, or 1 for a double.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only a literal of exactly the column's type counted as a constant.

**Fix.** `constant` in `statements/columns.rs` knows the forms that constants compile to.

**Test.** The script of this name.

**Cost.** Not measured.
