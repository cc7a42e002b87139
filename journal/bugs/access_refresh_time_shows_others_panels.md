# A refresh's time showed a tenant that others have panels open

**How it showed.** No script shows it. A tenant's panel skipped the commits without its rows only while their family was folded, and that depends on
the number of all tenants' panels and on the table's rate of events.

**Found by** a review of the caches.

**Cause.** [Watching](../periods.md) let scans under a row filter into a family again.

**Fix.** `Panel::watching` gives nothing under a row filter.

**Test.** `a_scan_under_a_row_filter_shares_no_work_with_others` in `scan/tests/generated/families.rs`.

**Cost.** What watching had gained such tenants: a refresh took about 200 µs without it, and 125 µs with it. Not measured again.
