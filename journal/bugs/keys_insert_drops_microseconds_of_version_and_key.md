# Insert drops microseconds of version and key

**How it showed.** An `INSERT` whose version is written with microseconds replaces a newer row, and two keys that differ in those become one row.

**Found by** an independent check of the fixes.

**Cause.** By reading: `INSERT` converts the text to milliseconds in crates/api/src/statements/columns.rs, before the table sees it. The change then counts as
`Rank::is_rounded`, and ties with all of its millisecond.

**Fix.** `INSERT` stores the nanoseconds of a version that is given as text, and refuses them in a key, as a load does.

**Test.** The script of this name.

**Cost.** A `TIMESTAMP` literal or a cast still has only milliseconds, as everywhere in SQL.
