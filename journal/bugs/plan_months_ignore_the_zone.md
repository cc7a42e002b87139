# Months were counted in UTC

**How it showed.** In Berlin a rolling three months had two, and a month after 1 March was 29 March.

**Found by** the search for bugs at 665e1bf.

**Cause.** Arrow added the months of a `RANGE`, and of any interval that was not a literal, to a time without a zone.

**Fix.** Every sum of a time and an interval goes through `add_interval`, also for a `CASE` or a sum of intervals. In a zone, a `RANGE` of
months orders its rows by their dates.

**Test.** `testing/bugs/repro/plan_months_ignore_the_zone.py` and `crates/sql/tests/sql/cases/durations.txt`.

**Cost.** Refused are months that come from a column, and in a zone a `RANGE` of months over times that are not whole days.
