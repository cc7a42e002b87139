# Insert drops microseconds of version and key

**How it showed.** An `INSERT` whose version is written with microseconds replaces a newer row, and two keys that differ in those become one row.

**Found by** an independent check of the fixes.

**Cause.** By reading: `INSERT` converts the text to milliseconds in crates/api/src/statements/columns.rs, before the table sees it. The change then counts as
`Rank::is_rounded`, and ties with all of its millisecond.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
