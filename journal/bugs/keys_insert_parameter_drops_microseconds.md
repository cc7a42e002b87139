# A driver's parameter lost its microseconds

**How it showed.** An older version replaced a newer row, and two keys became one.

**Found by** an independent test of the fixes to keys.

**Cause.** A parameter is a timestamp of milliseconds before the table sees it.

**Fix.** `crates/api/src/statements/fine_times.rs` finds the literals and parameters that go to the version or the key. It refuses finer digits for a key, and adds those of a
version to the query as a last column. Turning the values into text was rejected, since one `NOW()` among the rows makes timestamps of them all again.

**Test.** The script of this name.

**Cost.** A pass over the text of an `INSERT` into such a table. A time that the query computes, or takes through a join, still has only milliseconds.
