# A fraction of weeks was an hour off

**How it showed.** `'1.5 weeks'` differed from `'10.5 days'` across a change of the clocks.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Arrow's parser makes hours of the fraction.

**Fix.** A literal's fraction of weeks is written as days first.

**Test.** The script of this name.

**Cost.** None. A computed string that is cast to an interval is still read the old way, since stored expressions call that function.
