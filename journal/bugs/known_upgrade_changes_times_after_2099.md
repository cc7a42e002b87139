# Upgrade changes times after 2099

**How it showed.** After an upgrade, a summary by the local day of a time after 2099 gives another day than its rows do, since only this release has
summer time there.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: by journal/time-zones.md, a zone counts as changed only if its history differs up to 2099, so old summaries stay in use.

**Fix.** From the finish on, [summaries and rows agree](known_upgrade_keeps_summaries_of_times_after_2099.md). Open before the finish, where new nodes give summer time and 0.3.1's summaries do not,
and for stored expressions. A scan or an expression of 0.3.1 has the same bytes as one of 0.4.0, which means summer time by them, so neither says which is wanted. Each evaluation would have to know the
cluster's format, and the finish would have to rewrite stored expressions to a third set of rules. That was not built.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
