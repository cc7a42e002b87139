# The console called rows missing that were only hidden

**How it showed.** A retention was shortened while the table had expired rows that could still come back. The console said that the rows "cannot be
counted since some are missing", and the command line that some were unavailable. None was.

**Found by** a review of the dry run's count.

**Cause.** A dry run's count is null for either reason, and both clients knew only one.

**Fix.** They name both.

**Test.** "Table asks before it expires rows that cannot be counted" in the console's tests.

**Cost.** None.
