# Arithmetic with a long cut the fraction of a string

**How it showed.** `s * 3` was 57 for `'19.99'`. So was `COALESCE(JSON_VALUE(j, '$.price'), s) * 3`, and any function of a `JSON_VALUE`. Nested `CASE`s around such arithmetic took very long to plan.

**Found by** a review of the fix for `sql_json_number_still_loses_its_fraction`.

**Cause.** As in Druid, the string was read as a long without its fraction. Three fixes made that an error where the string could be followed back to `JSON_VALUE`, and each
missed a way. Each reading also repeated the string's expression several times.

**Fix.** Every string beside a long is read by one function, `digits_to_whole`, which fails on a fraction and on a number that is too large. Native queries' `longSum` still cuts, since it asks for a long.

**Test.** `testing/bugs/repro/sql_string_beside_long_loses_its_fraction.py`, and `crates/sql/tests/sql/engine.rs` for scans during an upgrade.

**Cost.** `'3.5' + 1` was documented as 4, and is now an error, on Druid's route too. Stored summaries and formulas keep cutting. A new computed column rejects such a row. Beside a double, each level of nesting still doubles the expression.
