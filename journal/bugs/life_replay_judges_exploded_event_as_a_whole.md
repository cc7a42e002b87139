# A replay judged an exploded event as a whole

**How it showed.** `code IS NULL` covered one of an event's two rows. After a new `from`, both were null, and the replay discarded both.
After a mere rename or widening, an event of which a deletion covered one row was held back, in the second case for good.

**Found by** a review of [the fix that tests a removal by the rejecting definition](life_replay_misses_earlier_or_indirect_reading.md).

**Cause.** The former verdict was one for each record, true if any row matched, and each present row was compared with it.

**Fix.** In a replay, a row's offset tells its element as well as its record. Definitions that explode the same array are compared element
by element. Otherwise a row may stand for any former row of its record, and the event is held back unless they all agree with it.

**Test.** The script. The audit's model had the same rule for a changed `explode`, and now has the new one.

**Cost.** After a change of `explode`, an event is also held back if a deletion covers all its present rows but only some former ones.
