# The JSON values 1 and 1.0 were not equal

**How it showed.** `JSON_QUERY(j, '$.a') = '1'` missed `{"a": 1.0}`, which PostgreSQL's `jsonb` finds.

**Found by** a tester of the grammar.

**Cause.** JSON is stored as canonical text, which keeps a double apart from an integer, and was compared and grouped as that text.

**Fix.** Nothing that is stored changes. `sql/src/typing/nested/equality.rs` makes comparisons, joins, set operations, groups, distinct counts, orders,
windows and searches in arrays use `json_equality_key`, which writes each whole number in the shorter of its two spellings.

- A group shows the least text of its rows. Showing the key would have changed what `JSON_VALUE` gives above a `DISTINCT`.
- A scan tests for each spelling of a constant, if it has at most 16. So indexes still serve it, and so do nodes of 0.3.0.
- A summary's keys stay texts, from which a query computes the key. So rolled-up days are grouped rightly too.
- Stored deletions, row filters and formulas are expressions, and keep their rows. An earlier summary's condition or sketch is read by its own
  text, with its earlier meaning. A query that spells the number otherwise gets `rows_gone`.

**Test.** The script, and `upgrade_json_equality_keeps_earlier_meaning`, which needs 0.3.0.

**Cost.** Each distinct value is read once more, and a group carries its text beside its key. That was not measured. Such groups were at first
[not estimated](sql_json_key_is_not_estimated.md). `MV_FILTER_ONLY` and `MV_FILTER_NONE` of JSON give keys, so `2.0` shows as `2`. Until an upgrade is finished,
the broker computes the keys, so a rolled-up day's sketches cannot be grouped by JSON, and a deletion cannot compare two JSON values of a row. An
earlier `APPROX_COUNT_DISTINCT(j)` that no table file declares is read as `APPROX_COUNT_DISTINCT(TO_JSON_STRING(j))`.
