# The export of a group-by of a group-by failed when a server died

**How it showed.** It ended with `unavailable`, although a single group-by survived the same fault.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It gave up for any later stage that groups, since that might group by a sum of doubles.

**Fix.** `may_group_by_inexact` gives up only if an earlier stage has a top or an aggregate that may come out otherwise. Counts, and sums and extremes
of anything but doubles, do not.

**Test.** The script of this name.

**Cost.** Not measured.
