# After a leap, a first retention hid rows early in a table with `keep.local`

**How it showed.** All clocks leapt a year. Six minutes later the table got a retention that its rows were still within, and they were hidden.

**Found by** a tester of [the fix for leaps](known_leap_with_producers_hides_rows.md), which left this case.

**Cause.** The doubt about the wall clock ended once the earlier rows had passed `keep.local` or `keep.raw`, though they still counted.

**Fix.** Only a retention ends it.

**Test.** `testing/bugs/repro/life_leap_then_first_retention_hides_rows.py`, which is slow, and `rows_that_have_only_gone_cold_are_still_in_doubt`.

**Cost.** In a table without a retention, rows go cold later by an outage that no machine has measured, until `set-clock` or for 100 times that long.
