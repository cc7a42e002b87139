# A replay stored rows in time that the retention had deleted

**How it showed.** The retention was shortened, a day was deleted for good, and the retention was lengthened again. After a replay, that day
had the rows of its rejected events, and no others.

**Found by** a tester of the core.

**Cause.** When the horizon goes back, a tombstone takes over from it. Unlike the other tombstones, it left no removal for replays.

**Fix.** It leaves one, so a replay counts those rows as deleted.

At first, 1,000 later deletions merged that removal, which has no condition, with one of theirs. The result held back every event. Removals with and
without a condition are now merged apart: see `a_removal_without_a_condition_does_not_spread_to_the_time_of_the_deletions_around_it`.

**Test.** `testing/bugs/repro/life_replay_brings_expired_time_back.py`.

**Cost.** None.
