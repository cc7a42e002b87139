# An INSERT from inner VALUES dropped microseconds

**How it showed.** With `SELECT * FROM (VALUES ..)`, `WITH .. AS (VALUES ..)` or `VALUES ROW(..)`, an older version replaced a newer row, and two keys became one.

**Found by** an independent test of the fixes to keys.

**Cause.** Only the outermost lists of the query were read.

**Fix.** The digits are also traced through a subquery or `WITH` query that is the only source, by `*` or by its list of columns. Refusing every fine literal that is not traced was rejected, since conditions and other columns have such literals too.

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** A time that passes a join, a grouping, a second subquery, a `*` beside other items or an inner alias still has only milliseconds.
