# An INSERT was refused for a time that only orders

**How it showed.** `ORDER BY MAX(CAST(w AS TIMESTAMP))` was refused for its microseconds, though that time was never stored.

**Found by** an independent test of the repairs to keys.

**Cause.** [The same](keys_order_changes_the_groups_of_an_insert.md): a sort's key was guarded like a version.

**Fix.** The same.

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** None beyond that.
