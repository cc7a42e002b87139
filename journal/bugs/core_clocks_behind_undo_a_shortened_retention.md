# Clocks behind undo a shortened retention

**How it showed.** If a table has one hidden row from before its retention was set, clocks that go back show all expired rows again, also those that expired by
measured time.

**Found by** an independent check of the fixes.

**Cause.** `keeping_expired_rows_hidden` in crates/catalog/src/expiry.rs gave up if any row was too old at the clock's start, as after every first
or shorter retention that hides rows. It took such a row for a sign that the start had been wrong, and the earlier wall clock right.

**Fix.** Only a row from before the wall clock's reading is such a sign. One in that clock's future does not bear it out.

**Test.** The script of this name.

**Cost.** One more look at the table's files in a tick that would show expired rows. If hidden rows do lie just before the wrong reading, all expired rows still show again, as the guide says.
