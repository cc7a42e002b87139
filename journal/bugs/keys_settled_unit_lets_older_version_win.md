# Settled unit lets older version win

**How it showed.** After a schema goes from milliseconds to microseconds, an older change replaces a newer one if the `version` is a `long`. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: the column's unit is settled as milliseconds, and finer digits are dropped. `Table::new` in crates/decode/src/shaper.rs gives only a
timestamp its nanoseconds, and does not count the version as `identifying`.

**Fix.** Once a unit is settled, a version that is a number gets a twin too, with the nanoseconds beyond its count. Counting it as `identifying` was turned
down, since that rejects all finer changes.

**Test.** The script of this name.

**Cost.** Such a table reads its version twice, and its loads go row by row. Not measured.
