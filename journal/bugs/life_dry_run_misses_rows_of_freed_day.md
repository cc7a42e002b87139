# An update hid uncounted rows of a day that once had a leaf

**How it showed.** `keep.raw` was taken out, and a rolled-up day was deleted and loaded again. An update with a retention and a new summary counted no
rows in its dry run, and hid three.

**Found by** a review of the fix for [life_dry_run_misses_rows_of_closed_day](life_dry_run_misses_rows_of_closed_day.md).

**Cause.** The day stayed closed, and so was to expire whole, until any new list of summaries reopened it.

**Fix.** Without `keep.raw`, a day reopens when it loses its last leaf. So no update can reopen it later.

**Test.** The script.

**Cost.** None.
