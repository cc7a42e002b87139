# A new schema mixes units in a long

**How it showed.** One instant was stored as milliseconds and as microseconds.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A `long` without a `format` stores a stream's time in the unit of each record's schema.

**Fix.** None yet. Nothing records which unit a column has had. A fixed unit would change what existing tables store, and a rejection would
stop tables that are sound. A fix needs the first unit to be committed with a checkpoint, and known when a tail is rebuilt. A `format` on
the column avoids it.

**Test.** The script of this name.

**Cost.** None.
