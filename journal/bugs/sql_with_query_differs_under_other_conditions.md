# Uses of a WITH query differed under other conditions, in stages and in frames

**How it showed.** A join of two uses on their sums of doubles found 14 of 20 groups. With `LAST_VALUE(x) OVER (ORDER BY k)`, every row differed
between the uses.

**Found by** trying the leads that the fixes for 0.4.1 had left.

**Cause.** Each use's conditions went into its own scan. Stages read even equal scans twice. Further keys in a window's `ORDER BY` would narrow a
`RANGE` frame, so it got none.

**Fix.** Where a query compares doubles and the copies differ, no condition passes their pins, and all copies read the groups that any of them wants.
Stages share a small scan's result. A frame's further keys go only to the sort below the window.

Stages still round by themselves what they add up above a join, or read into partitions. Partitions are dropped once a stage has read them, so they
cannot be shared. Only exact sums would close that.

**Test.** The script of this name.

**Cost.** Each use reads the groups of the others, once. Such a window does without the faster operator for many small partitions.
