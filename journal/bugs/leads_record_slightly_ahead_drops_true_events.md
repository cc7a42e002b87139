# A record that was minutes ahead froze the window of ids

**How it showed.** Of 30 events whose ids recurred after `within`, 10 counted.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Every later record got the time of the one that was ahead.

**Fix.** That of `keys_future_record_lets_repeats_through`: see [dedupe-time](../dedupe-time.md).

**Test.** The script of this name, and the tests in `catalog/src/log_clock.rs`.

**Cost.** None beyond that fix.
