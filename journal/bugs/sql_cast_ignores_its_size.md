# A cast ignored its type's size

**How it showed.** `AVG(x)::NUMERIC(10, 2)` was not rounded, and `CAST(s AS VARCHAR(3))` was not cut.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only the type's name was read, as Druid does.

**Fix.** The scale rounds and the length cuts. `TIMESTAMP(0)` to `TIMESTAMP(2)` are refused. Druid's route still does as Druid does.

**Test.** `crates/sql/tests/sql/cases/syntax.txt`.

**Cost.** A summary with such a cast does not serve the same text on Druid's route.
