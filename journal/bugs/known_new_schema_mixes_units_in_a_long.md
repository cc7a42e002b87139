# A new schema mixed units in a long

**How it showed.** One instant was stored as milliseconds and as microseconds.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A `long` without a `format` stored a stream's time in the unit of each record's schema.

**Fix.** The first unit becomes part of the definition (`Conventions::units`). A leader that meets a time for such a column saves nothing, commits
`TableOp::Settle`, and reads again. Later times are converted, and a rebuild goes by the definition that made its rows. A fixed unit would have
changed what existing tables store, and a rejection would have stopped sound ones.

**Test.** The script of this name, and `keys_stream_forgets_what_its_records_have_shown`.

**Cost.** All of a table's partitions read again once. Digits below the first unit are dropped, or reject the record if that is a day or the column is
in a key or an id. A table of 0.4.0 gets the unit of its first record after the upgrade. It needs format 10.
