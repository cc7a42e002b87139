# Clocks behind bring expired rows back

**How it showed.** If all clocks are put back by an hour, rows that had expired show again.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: crates/catalog/src/expiry.rs, `Expiry::follow`, moves the border of hidden rows back with the wall clock.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
