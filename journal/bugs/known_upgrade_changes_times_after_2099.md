# Upgrade changes times after 2099

**How it showed.** After an upgrade, a summary by the local day of a time after 2099 gives another day than its rows do, since only this release has
summer time there.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: by journal/time-zones.md, a zone counts as changed only if its history differs up to 2099, so old summaries stay in use.

**Fix.** Open. Counting the missing summer time as a change of rules would void the summaries of every zone that has one, and change what 0.4.0
stored. Not using a summary for files with such times has not been tried.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
