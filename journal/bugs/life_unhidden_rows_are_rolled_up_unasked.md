# An update rolled up the rows that it brought back, without asking

**How it showed.** One update had a longer retention and a first `keep.raw`. Its dry run counted no rows, so the command did not ask, and
the rows that had been hidden were rolled up.

**Found by** a review of the fixes to dry runs.

**Cause.** The count is a query, which does not see hidden rows.

**Fix.** The count is null if a file touches hidden time that the update would roll up, and then the command asks. So is the count of a
shorter retention, if only a clock that is ahead hides rows which it would expire.

**Test.** The script.

**Cost.** The question then says "all rows" instead of a number.
