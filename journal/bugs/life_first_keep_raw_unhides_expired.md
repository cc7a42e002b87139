# A first keep.raw showed expired rows again

**How it showed.** With an `--expiry-undo` of less than a day, hidden rows of the border's day counted again once that day was due for its
roll-up.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A leaf cannot lose a part of a day, so the border went back to midnight.

**Fix.** A day in which a horizon has stopped stays raw until it has been deleted whole. The catalog refuses a job that began before.

**Test.** `testing/bugs/repro/life_first_keep_raw_unhides_expired.py`, and `a_day_of_which_a_part_has_expired_is_not_rolled_up`.

**Cost.** That one day keeps its raw rows for up to a day and an undo period longer.
