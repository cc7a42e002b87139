# A kept summary's `MIN` of JSON could not be read after an upgrade

**How it showed.** Days that 0.3.0 had rolled up with `MIN(j)` by `JSON_VALUE(j, '$.a') = 1` gave `rows_gone` for `MIN(j)`, if the summary
had left the table file.

**Cause.** `MIN` and `MAX` of JSON now take a sort key. They were paired with the stored ones only through a text for the whole summary,
and that key has none that compiles back to it.

**Fix.** They are paired without a text too.

**Test.** `an_extreme_of_json_is_read_from_an_earlier_summary_that_has_no_text` in `crates/sql/tests/sql/engine.rs`.

**Cost.** Such a scan goes by the order of the text, as it did in 0.3.0 and as it does with a declared summary. No release had the bug.
