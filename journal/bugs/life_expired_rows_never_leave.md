# Expired rows stayed in files that had other rows

**How it showed.** A row that had long been deleted by expiry stayed in deep storage, beside a row of the year 7671.

**Found by** the search for bugs at 665e1bf.

**Cause.** Expiry removed only whole segments. Summaries and leaves had the same fault.

**Fix.** A raw file, a leaf or a summary is rewritten once `deleted_before` has passed its oldest row by `--expiry-undo`. A renewed
summary's spans lose the expired time, which needs format 8.

**Test.** `testing/bugs/repro/life_expired_rows_never_leave.py`, `a_segment_is_purged_once_its_oldest_row_has_long_expired` and
`summaries_are_renewed_without_the_time_that_has_expired`.

**Cost.** The files that straddle the border are rewritten about once in each undo period. Not measured.
