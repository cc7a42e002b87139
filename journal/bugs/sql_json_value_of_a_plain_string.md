# `JSON_VALUE` of a plain string was null

**How it showed.** `JSON_VALUE(s, '$')` and `JSON_QUERY(s, '$')` were null where Druid gives the string.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A string that does not hold JSON was taken for null.

**Fix.** At the path `$` it is a JSON string.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** None.
