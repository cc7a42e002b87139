# Where clocks skip midnight, an interval of a day had rows of the next

**How it showed.** In Sao Paulo, `2012-10-21/P1D` ended at 01:00 on the 22nd. In Samoa, a stored date of 2011-12-30 became the 31st.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The written time became an instant first, and the period was counted from that instant's wall clock. A skipped day has no instant.

**Fix.** A period is counted from the time as it is written, unless that has an offset. A query that reads a stored date which its zone
skipped fails.

**Test.** `testing/bugs/repro/sql_day_without_midnight.py`, and `crates/sql/tests/sql/cases/time.txt`.

**Cost.** That refusal. In the few zones that have skipped a day, a column of dates has another expression, which takes longer. Not measured.
