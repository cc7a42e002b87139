# A parameter in an array among choices was refused

**How it showed.** `COALESCE(tags, ARRAY[$1])` failed with a list of lists. It came with a fix.

**Found by** an independent test of the drivers.

**Cause.** An array's elements were taken for further choices, and so got the type of the whole array.

**Fix.** They get the type of its elements. So do those that `ARRAY_CONCAT` and `ARRAY_APPEND` add, which had made text of an array of numbers.

**Test.** The script of this name.

**Cost.** None.
