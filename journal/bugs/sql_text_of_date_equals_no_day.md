# The text of a date equalled no day

**How it showed.** `day::text = '2024-01-31'` matched nothing, and `<>` everything, also in a deletion.

**Found by** the check of the clients against the promises.

**Cause.** In a query a date is a time, so its text is `2024-01-31 00:00:00`. That is documented, and summaries are stored by it.

**Fix.** `sql/src/days.rs` refuses to compare that text with a day that the query spells out, except by `<` and `>=`, which are right.
The text itself stays. So a join of it with a column of days, or `LIKE '%-31'`, still sees the time of day.

**Test.** The script.

**Cost.** That refusal. The plan of such a comparison is cached with its value.
