# A column was filled from a field of another spelling

**How it showed.** `E` was stored in `e` where an event lacked `e`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Since 0.4.0, a missing field may be spelled otherwise, also in tables from before.

**Fix.** A definition lists the names that stand only for themselves (`Conventions::exact_names`). An upgrade from 0.3.1 puts all that a table reads
there. In any table, a name of one letter joins them once a record has had it in both cases, and a load that meets both is refused if the other case
has stood in.

Learning longer names so was turned down. The table file's reference promises that `user_id` reads `userId` unless the same record has both, and one
such record would empty the column for all producers.

**Test.** The script of this name, and `keys_stream_forgets_what_its_records_have_shown`.

**Cost.** A table that has passed through 0.4.0 keeps that release's rule, since it may rely on it. Records before the first with both cases still
take the other.
