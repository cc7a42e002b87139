# The quarantine of a scan also refused the same scan of other tables

**How it showed.** Found by reading: a scan's hash leaves out its table, so a `COUNT(*)` that was in quarantine for one table was
refused for all.

**Cause.** The quarantine knew a scan by that hash alone.

**Fix.** It knows a scan by its table too.

**Test.** `only_the_scan_itself_is_refused_and_for_longer_each_time`.

**Cost.** A scan that kills nodes whatever it reads is found out once for each table.
