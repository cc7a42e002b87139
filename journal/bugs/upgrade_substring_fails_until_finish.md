# `SUBSTRING` failed during an upgrade

**How it showed.** Queries that 0.2 answered got `too_large` or `rows_gone` until the upgrade was finished.

**Found by** the search for bugs at 665e1bf.

**Cause.** `SUBSTRING` needs `empty_to_null`, which 0.2 lacks, so the broker asked for raw rows.

**Fix.** In format 6 a scan gets a `CASE` in its place. An unchanged table file keeps its compiled summaries and formulas.

**Test.** `testing/bugs/repro/upgrade_substring_fails_until_finish.py`.

**Cost.** None.
