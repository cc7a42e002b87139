# An earlier release's summary changes the meaning of a whole query

**How it showed.** Beside a key that only a summary of 0.2 has, `SUBSTRING` past the end is the empty string, and `'nan' > 5.0` holds.

**Cause.** A query has one dialect. For the same reason a window across two releases' definitions of one text gets `rows_gone`.

**Open.** The earlier dialect is now kept from tables that do not need it, and the sizes of casts are decided apart: see
`sql_rolled_up_query_has_earlier_meaning`. The rest needs a dialect for each expression, or summaries that are matched by their text.
Neither has been tried.

**Test.** `testing/bugs/repro/upgrade_earlier_summary_changes_whole_query.py`, which is expected to fail.
