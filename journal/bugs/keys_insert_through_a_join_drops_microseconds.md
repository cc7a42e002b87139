# An INSERT through a join drops microseconds

**How it showed.** An older version replaces a newer row of its millisecond, if the literal passes a join or two subqueries.

**Found by** trying variants of the fix for [inner `VALUES`](keys_insert_from_inner_values_drops_microseconds.md).

**Cause.** SQL's timestamps have only milliseconds, and the finer digits are traced by tokens.

**Fix.** Open. Tracing now covers one source. More would need it in the query's plan.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
