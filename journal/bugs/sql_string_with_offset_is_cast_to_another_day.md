# A string with an offset was cast to another day

**How it showed.** `CAST(s AS DATE)` of `2024-02-29T00:00:00+01:00` was the 28th from a column, and the 29th as a literal.

**Found by** an attack on [the fix for literals](front_date_literal_with_offset_is_another_day.md).

**Cause.** That fix looked only at literals. Any other string was an instant, which the cast rounded down.

**Fix.** Every string that is cast to a date goes through `written_day`. A computed string beside a date goes through
`written_midnight`, which does what is done for a literal. The refusal of other times of day is gone. Druid's route is as before.

**Test.** The script, and `upgrade_casts_of_dates_keep_their_meaning` for what 0.3.0 stored.

**Cost.** The string is parsed twice. Old nodes lack both functions, so until an upgrade is finished the broker computes them, and a new
formula or summary with one is refused. A new summary with such a cast does not serve that text on Druid's route.
