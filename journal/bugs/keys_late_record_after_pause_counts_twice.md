# After a pause, the repeat of a late record counted twice

**How it showed.** A record with an old timestamp was stored again half of `within` later. This came with the fix of
`keys_future_record_lets_repeats_through`.

**Found by** an independent test of the fixes to `dedupe`.

**Cause.** After a pause the partition's time lags for a quarter of `within`, and the id was kept with that time.

**Fix.** An id is kept from `LogClock::recent` on, which follows at once. [dedupe-time](../dedupe-time.md) says what a backlog leaves in
doubt.

**Test.** The script of this name.

**Cost.** About 20 bytes more for each file of ids. Speed not measured.
