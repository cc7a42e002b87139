# A very fine fraction in a string was lost

**How it showed.** `s = 1` held for `'1.0000000000000000001'`, also for such a string in JSON.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The released functions read a string with a point as a double. Those that keep all digits were used only beside large or varying
longs.

**Fix.** Every comparison of a string with a long uses them, in queries, native filters, and new deletions, row filters and summaries.
Beside the least and the greatest long, the longs on either side of the string decide. Stored conditions and summaries keep the released
functions, and so their meaning.

**Test.** `testing/bugs/cases/sql_long_fraction_in_a_string.yaml`, and `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** `s = 1` has another expression, so an earlier release's summary of it serves raw days only once the table file is written again.
Until an upgrade is finished, scans [use the released functions where those are right](upgrade_unfinished_loses_fine_fractions.md), and a new deletion or row filter with such a comparison is refused.
Speed was not measured.
