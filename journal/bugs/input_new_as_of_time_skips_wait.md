# An update of a computed `__time` had the unread events rejected

**How it showed.** `__time` was computed from a column whose `from` an update changed. The 100 events that had been acknowledged before were rejected.

**Found by** a review of the fix for `input_new_from_of_time_skips_wait`.

**Cause.** The update compared only where `__time` itself is read from.

**Fix.** It compares all the fields that the time is read or computed from. A new `as` or `format` over the same fields does not wait, since it mostly
corrects how those very events are read.

**Test.** The script.

**Cost.** Such an update gets a 409 while the table lags by over 15 s.
