# The text of a date still matched no day

**How it showed.** `day::text` matched no string of a day in a join, a `LIKE` or a key built with `||`.

**Found by** an attack on [the first fix](sql_text_of_date_equals_no_day.md).

**Cause.** The text was `2024-01-31 00:00:00`. Only one kind of comparison with it was refused.

**Fix.** Once types are resolved, `convert` in `sql/src/days.rs` makes each cast of a date to a string write the day, on every route.
A cast to a date has a label, by which it is known. The refusal is gone. Earlier releases' dialects keep the time of day.

**Test.** The script, and `upgrade_casts_of_dates_keep_their_meaning` for what 0.3.0 stored.

**Cost.** A query that compares the text with `'2024-01-31 00:00:00'` now matches nothing, as in PostgreSQL. An earlier summary of the text
serves only days without raw rows, and gives the former text there.
