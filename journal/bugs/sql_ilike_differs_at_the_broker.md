# `ILIKE` differed between a scan and the broker

**How it showed.** `ILIKE 's'` matched U+017F at the broker, but not in a scan.

**Cause.** Arrow ignores case by other rules than a scan does.

**Fix.** The broker folds both sides with the scan's own function. Stored conditions keep their meaning.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** Not measured.
