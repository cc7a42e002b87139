# A first keep.raw shows expired rows again (open)

**How it showed.** With an `--expiry-undo` of less than a day, hidden rows of the border's day counted again once that day was due for its
roll-up.

**Cause.** A leaf cannot lose a part of a day, so the border goes back to midnight.

**Fix.** None yet, and none has been tried. That day could stay raw until it has expired whole, as those of `days_left_raw` do. Rows that
were deleted for good do not come back, and the others are hidden again within a day.

**Test.** `testing/bugs/repro/life_first_keep_raw_unhides_expired.py`, which is expected to fail.

**Cost.** None.
