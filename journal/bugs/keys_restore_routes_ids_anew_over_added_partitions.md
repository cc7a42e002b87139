# After a restore, ids were routed anew over added partitions

**How it showed.** 100 events that were sent twice gave 168 rows.

**Found by** reading the code after the earlier fixes, and an independent test.

**Cause.** The routing began with the partitions that a table had when it first got `dedupe`, which an earlier backup does not know.

**Fix.** It begins with those that the table has when it draws its key, which every backup of format 10 has.

**Test.** The script of this name.

**Cost.** If partitions are added before `dedupe`, some may get twice the events of others, as they do if they are added after it.
