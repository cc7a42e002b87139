# Arithmetic with a long cut the fraction of a JSON number that had been through a function

**How it showed.** `COALESCE(JSON_VALUE(j, '$.price'), s) * 3` was 57 for 19.99, and so was any function of a `JSON_VALUE`. Nested `CASE`s around such arithmetic took very long to plan.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`.

**Cause.** As in Druid, a string is read as a long without its fraction. Three fixes made that an error where the string could be followed back to `JSON_VALUE`, and each
missed a way. Each reading also repeated the string's expression several times.

**Fix.** The question is turned round. A string is cut only if no `JSON_VALUE` can have a part in it (`Scope::may_read_json`), which needs no
following of columns. Otherwise its fraction is an error. One function reads it, and fails on a number that is too large.

A first fix made the fraction of every string an error. That refused `'3.5' + 1`, which is documented as 4 and is Druid's answer, so it was taken back.

**Test.** `testing/bugs/repro/sql_string_beside_long_loses_its_fraction.py`, `cases/comparisons.txt`, and `crates/sql/tests/sql/engine.rs` for scans during an upgrade.

**Cost.** A plain string with a fraction is an error too if it comes out of a subquery or a grouping that also computes a `JSON_VALUE`, or is an outer column of a
correlated subquery over arrays or JSON. Stored summaries and formulas keep cutting. Beside a double, each level of nesting still doubles the expression.
