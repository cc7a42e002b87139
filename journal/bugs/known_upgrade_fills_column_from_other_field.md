# A column was filled from a field of another spelling

**How it showed.** `E` was stored in `e` where an event lacked `e`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Since 0.4.0, a missing field may be spelled otherwise, also in tables from before.

**Fix.** A definition lists the names that stand only for themselves (`Conventions::exact_names`). A
name of one letter joins them once a record has had it in both cases, and a load that meets both is refused if the other case
has stood in.

Learning longer names so was turned down. The table file's reference promises that `user_id` reads `userId` unless the same record has both, and one
such record would empty the column for all producers. Listing every name at an upgrade from 0.3.1 was tried and undone: 0.4.0 promises other
spellings to those tables too, as `upgrade_tail_is_rebuilt_by_its_own_decoding` checks.

**Test.** The script of this name, and `keys_stream_forgets_what_its_records_have_shown`.

**Cost.** Records before the first with both cases still
take the other.
