# `LOOKUP` of a double multiplied rows

**How it showed.** One event counted 50 times.

**Found by** an independent test of keys and `dedupe`.

**Cause.** The join compared both sides as doubles, and neighbouring longs above 2^53 are then equal.

**Fix.** The double is looked up as the long that it equals, if any.

**Test.** The script of this name.

**Cost.** None.
