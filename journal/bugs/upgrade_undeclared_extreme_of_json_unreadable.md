# A kept summary's `MIN` of JSON could not be read after an upgrade

**How it showed.** Days that 0.3.0 had rolled up with `MIN(j)` by `JSON_VALUE(j, '$.a') = 1` gave `rows_gone` for `MIN(j)`, if the summary
had left the table file.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** `MIN` and `MAX` of JSON now take a sort key. They were paired with the stored ones only through a text for the whole summary,
and that key has none that compiles back to it.

**Fix.** They were paired without a text too. That [gave wrong answers](sql_max_of_json_read_from_max_of_text.md), and was undone. The
query must write `MIN(TO_JSON_STRING(j))`, which is what the summary holds.
