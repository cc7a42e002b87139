# An INSERT with microseconds was refused

**How it showed.** A valid `INSERT` got a syntax error, or one about a `UNION`'s columns, if its version had microseconds. No release had this.

**Found by** an independent test of the fixes to keys.

**Cause.** The column with the finer digits was added to lists that are found by tokens. That missed branches in brackets, and misplaced some ends.

**Fix.** Brackets around a branch do not count as depth. `ORDER`, `GROUP`, `LIMIT`, `OFFSET` and `FETCH` end a list only where they start a clause.

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** None.
