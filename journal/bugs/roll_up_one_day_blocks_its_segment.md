# One day that could not be rolled up held up the other days of its segment

**How it showed.** By reading, as K20: one sum beyond 64 bits, or one row on which an expression fails, failed the job for all its days, for
good.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A job built one leaf for its first run of days, or nothing.

**Fix.** It halves a run that fails, and takes the first days that can be built. The rest stays raw for the next job. The day itself stays
raw and in the status, as the guide promises and `promise_direct.py` checks. It loses nothing, and goes on once the row is deleted or the
summary is changed.

**Test.** `a_day_whose_summary_cannot_be_built_holds_up_no_other_day_of_its_segment`.

**Cost.** A failing job reads its rows once more for each halving. Not measured.
