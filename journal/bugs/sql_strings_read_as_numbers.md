# Strings were read as numbers in several ways

**How it showed.** `'nan' > 5.0` held, also in a deletion. `IN`, `CASE` and native queries lost digits or failed on a string that is no
number.

**Found by** the search for bugs at 665e1bf.

**Cause.** Some forms used Arrow's cast. Our own readers give the least long for what is no number, and the nearest long for what is too
large, and those were taken for values.

**Fix.** `Converter` in `sql/src/conversions.rs` is the one place that reads a string, and guards against those stand-ins. `comparisons.rs`
sends `IN`, `BETWEEN`, `CASE` and subqueries through it. The released functions are unchanged, so stored conditions keep their meaning, and
nothing new is needed during an upgrade.

**Test.** `testing/bugs/repro/sql_strings_read_as_numbers.py` and `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** A long beyond 2^53 is part of the plan cache's key. It is compared by new functions that keep the digits of a string such as
`'9007199254740993.0'`, once the upgrade is finished.
Beside a double and in arithmetic, each distinct string is parsed twice. Not measured.
