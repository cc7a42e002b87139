# The status began as if all was well

**How it showed.** A lost cold file showed only in the last column of a list.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the cluster's own problems were printed first.

**Fix.** Those of tables and nodes, and stopped partitions, are printed there too.

**Test.** The script of this name.

**Cost.** None.
