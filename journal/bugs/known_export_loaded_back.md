# An export that was loaded back was shaped a second time

**How it showed.** Renamed and nested columns became null, and `cost * 1000` was applied twice.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every file was read as events.

**Fix.** `--holds rows` stores a file's columns as they are. Without `--holds`, a file that may hold rows is refused if shaping
would change them (`import/src/input/fields.rs`). Rows are never assumed, since an `as` may mask a value. An export that another
tool has rewritten, for a table whose only shaping is an `as` on its own column, cannot be told from events: both have the same
names and types.

**Test.** The script of this name, and `commands/round_trip.rs`, which exports generated tables in each format.

**Cost.** Events that look just like an export need `--holds events`, if the table computes or moves one of their fields.
