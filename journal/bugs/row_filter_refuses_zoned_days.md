# Under a row filter, days in a zone were refused for rolled-up time

**How it showed.** `promise_under_faults.py` found 49 such refusals for days in New York, which hourly summaries can answer. It came with the
fix of [secure_hidden_rows_show_their_times](secure_hidden_rows_show_their_times.md), and no release had it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The zone's offsets were checked for all of an open window, and until 1883 New York's was no whole hour.

**Fix.** They are checked for the last year of the rolled-up time that is asked for, and back to its first leaf if that is earlier.

**Test.** `a_zone_of_whole_hours_makes_no_time_possibly_gone_although_its_offset_was_once_odd` in `catalog/tests/erasure.rs`.

**Cost.** Such a user can learn whether a table has leaves from before some zone left an odd offset.
