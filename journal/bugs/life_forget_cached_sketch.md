# A cached sketch went on counting a forgotten person

**How it showed.** After the leaves had been rewritten, `APPROX_COUNT_DISTINCT` gave 10 with the cache and 9 without.

**Found by** the search for bugs at 665e1bf.

**Cause.** A small sketch loses the value only in the rewrite, which was not among the table's changes.

**Fix.** It is now, from format 8 on.

**Test.** `testing/bugs/repro/life_forget_cached_sketch.py`, and `a_cached_partial_does_not_outlive_the_rewrite_of_a_leaf_that_forgets`.

**Cost.** Cached results of that time are computed once more.
