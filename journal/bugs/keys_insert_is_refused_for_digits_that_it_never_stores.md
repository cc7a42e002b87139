# An INSERT is refused for digits that it never stores

**How it showed.** A series that ended at `23:59:59.999999` was refused as finer than a millisecond. So was a version that passed `UNNEST`, or stood beside a subquery. No release had this.

**Found by** an independent test of the fixes to keys.

**Cause.** Where no twin column could follow a time, every time that went into the value was checked.

**Fix.** These refusals are now [the rule](../fine-times.md), and the guide says so.

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** None.
