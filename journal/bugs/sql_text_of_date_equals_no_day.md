# The text of a date equalled no day

**How it showed.** `day::text = '2024-01-31'` matched nothing, and `<>` everything, also in a deletion.

**Found by** the check of the clients against the promises.

**Cause.** In a query a date is a time, so its text is `2024-01-31 00:00:00`. That is documented, and summaries are stored by it.

**Fix.** At first `sql/src/days.rs` refused to compare that text with a day that the query spells out, except by `<` and `>=`, which are right.
Now [the text is the day](sql_text_of_date_still_matches_no_day.md), and nothing is refused.

**Test.** The script.

**Cost.** See there.
