# A number from JSON still lost its fraction beside a number column, or in a correlated subquery

**How it showed.** `COALESCE(JSON_VALUE(j, '$.price'), list_price) * quantity` was 57 for 59.97. So was a named price that `LATERAL` or `EXISTS` read.

**Found by** a review of the fix for `sql_json_number_loses_its_fraction`.

**Cause.** Only a literal could stand in for a JSON value, and outer references were not followed.

**Fix.** In `sql/src/typing/nested/json_text.rs`, any number can stand in, and the outer columns that come from JSON are listed before the plan is lowered.
A `CASE` or `COALESCE` that is written in a product is read as a double, and so gives the right answer. Other arithmetic with a long fails on a
fraction, since a double would round the ids and times that are added or divided.

**Test.** The script, and `crates/sql/tests/sql/cases/nested.txt`.

**Cost.** Such a product is a double, even of whole numbers. Outer columns are known by their qualified names, so if one query uses a name for both a
JSON value and a plain string, and subqueries read both, both are read as JSON's.
