# A restore stopped at an update that a former row filter forbade

**How it showed.** A logged update dropped a column that a grant of the backup still read.

**Found by** an independent test of the fixes for the restore.

**Cause.** The guide has users' changes last, since they can need the tables' changes. Here it is the other way round.

**Fix.** The guide has such a grant revoked meanwhile.

**Test.** The script of this name.

**Cost.** None.
