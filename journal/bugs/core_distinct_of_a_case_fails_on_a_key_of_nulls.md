# A sketch of a CASE failed on a key of nulls

**How it showed.** Over rolled-up days, `APPROX_COUNT_DISTINCT` of a `CASE` that ends in a summary's key got a 500, if that key was all null in a segment.

**Found by** an independent test of the fixes for forgotten values in sketches.

**Cause.** That fix took the `CASE` for its own, since a segment leaves out a column of nulls, and so did not show that it is a key.

**Fix.** It asks the summary's definition.

**Test.** The script of this name.

**Cost.** None.
