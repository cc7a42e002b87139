# A number from a JSON array lost its fraction beside a long

**How it showed.** `JSON_VALUE(j, '$.prices' RETURNING VARCHAR ARRAY)[1] * n` was 57 for 19.99 times 3, and so was the text of `JSON_QUERY`.

**Found by** a tester of the fix for [sql_string_beside_long_loses_its_fraction](sql_string_beside_long_loses_its_fraction.md).

**Cause.** Only a call of `json_value` counted as reading JSON, and these have none.

**Fix.** Every function that follows a path counts.

**Test.** `testing/bugs/cases/sql_json_array_element_loses_its_fraction.yaml`.

**Cost.** Such a fraction is now an error.
