# Three small leads in SQL

**How it showed.** `CAST(s AS INTERVAL)` of a column's `1.3 years` was a month shorter than the literal. A nested `WITH` could not reuse an outer
name. `'1' || CONTAINS_STRING(s, 'a') IS NULL` was refused outside Druid's route.

**Found by** trying the leads that the fixes for 0.4.1 had left.

**Cause.** Stored expressions call the function that reads computed intervals, so it had been left alone. DataFusion refuses the name. The guard
against `||` for `OR` covered every test.

**Fix.** A new function reads intervals from `upgrade finish` on. The inner `WITH` query gets a private name. Before `IS NULL`, a `||` that starts
with a string cannot mean `OR`, and is taken.

**Test.** `cases/durations.txt`, `cases/scopes.txt` and `cases/syntax.txt`.

**Cost.** None.
