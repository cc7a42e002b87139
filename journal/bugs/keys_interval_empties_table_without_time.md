# An interval emptied a table without a time

**How it showed.** Deleting 1970 to 2020 removed every row of a table that has no `__time`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Its files have a hidden time of 0.

**Fix.** `Table::require_time_for` refuses any interval but all time, for dry runs and commits.

**Test.** The script of this name.

**Cost.** None.
