# Clocks behind undo a shortened retention

**How it showed.** If a table has one hidden row from before its retention was set, clocks that go back show all expired rows again, also those that expired by
measured time.

**Found by** an independent check of the fixes.

**Cause.** By reading: `keeping_expired_rows_hidden` in crates/catalog/src/expiry.rs gives up if any row was too old at the clock's start, as after every first
or shorter retention that hides rows.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
