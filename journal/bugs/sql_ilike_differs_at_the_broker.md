# `ILIKE` differed between a scan and the broker

**How it showed.** `ILIKE 's'` matched U+017F at the broker, but not in a scan.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Arrow ignores case by other rules than a scan does.

**Fix.** The broker folds both sides with the scan's own function. Stored conditions keep their meaning.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** Not measured.
