# The microseconds of a version or a key were dropped

**How it showed.** An older change won over one that was 800 microseconds newer, and two keys became one.

**Found by** a later independent test of the clients and connectors.

**Cause.** `Input::convert` cut a time to milliseconds, also where rows are ranked or told apart by it.

**Fix.** Such a column gets a twin that reads the nanoseconds (`decode/src/nanos.rs`), also through `COALESCE`, `CASE`, `GREATEST` and `LEAST`. A
version keeps them in the hidden column `__nanos`. Rejecting it was turned down, since PostgreSQL's `updated_at` is the most usual version. Queries
give only milliseconds, so a correction by `INSERT ... SELECT` or from an export would always lose. A loaded version that is written in milliseconds
therefore ties with all of its millisecond, as before.

A key rejects finer digits. With a hidden part, queries would show two rows with one key, and no `INSERT` could reach either. A table from before
format 10 goes on dropping them, or its changes would miss its stored rows.

**Test.** The script of this name, and `keys_finer_version_wins_in_every_form`.

**Cost.** A new table whose key has microseconds needs a `long`, a `string` or an `as` that cuts them. Parquet is loaded row by row into a table with
such a key or version. A time that SQL parses from text still has only milliseconds. It needs format 10.
