# A large UNION ALL, OFFSET or scalar subquery could not be exported

**How it showed.** The export was `too_large`, and worked once a needless condition was added.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A broker streams only a single scan's rows, and these plans had no operator for which they would go to the servers.

**Fix.** `can_be_shared` counts unions, offsets and subqueries too.

**Test.** The script of this name.

**Cost.** Ordinary queries of these forms that read over half a million rows also run on the servers. Not measured.
