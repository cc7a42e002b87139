# `MAX` of JSON was read from a summary of its text

**How it showed.** `MAX(j)` of 9 and 10 was 9 over days that were rolled up with `MAX(CAST(j AS VARCHAR))`, once that summary had left the
table file. No earlier release was involved. In the same way, `REGEXP_LIKE` could be read from a summary of `~`, whose `\d` is not only
ASCII.

**Found by** a review of the fix for [`upgrade_undeclared_extreme_of_json_unreadable`](upgrade_undeclared_extreme_of_json_unreadable.md).

**Cause.** This release stores the second text just as an earlier one stored the first, and a summary that is not declared has no text
that tells them apart.

**Fix.** That fix is undone. `Translation::without_ambiguous` also leaves these parts out where a text is made up for the summary.

**Test.** `testing/bugs/repro/sql_max_of_json_read_from_max_of_text.py`, and
`a_summary_without_a_text_is_not_read_for_what_another_text_stores` in `crates/sql/tests/sql/engine.rs`.

**Cost.** Where an earlier release's summary is not declared, these queries get `rows_gone`. Nothing is lost: `MAX(TO_JSON_STRING(j))`
and `~` read the same cells.
