# Uses of a WITH query numbered unnested rows differently

**How it showed.** A join on the numbers paired strangers.

**Found by** an independent check of that fix.

**Cause.** Every `UNNEST` counted as ordered, although the table's rows below it are not.

**Fix.** It counts so only for a window with partitions, which may be single lists.

**Test.** The script of this name.

**Cost.** A sort for such windows. A partition that holds several lists still goes by arrival.
