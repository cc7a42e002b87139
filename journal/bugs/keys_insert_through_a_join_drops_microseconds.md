# An INSERT through a join dropped microseconds

**How it showed.** An older version replaced a newer row of its millisecond, if the literal passed a join or two subqueries.

**Found by** trying variants of the fix for [inner `VALUES`](keys_insert_from_inner_values_drops_microseconds.md).

**Cause.** SQL's timestamps have only milliseconds, and the finer digits were traced by the tokens of the text.

**Fix.** The planner takes them along in a twin column (`sql/src/typing/fine_times.rs`), from wherever a text or a count of seconds becomes a time. The tracing of tokens is gone. Where no twin can
follow, the query fails if there are any digits. Matching the result's milliseconds against the statement's literals was turned down, since it misses texts in tables and times that are moved.

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** An `INSERT` is refused if a version's microseconds pass an aggregate, a window function or a scalar subquery. A text is read twice. An `INSERT` fills at most eight timestamps of a key.
It needs format 10.
