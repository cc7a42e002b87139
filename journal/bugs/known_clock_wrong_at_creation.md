# A table that was created under a wrong clock lost its rows at the next leap

**How it showed.** The clocks were a year ahead at the creation, right while events were saved, and ahead again. All rows were deleted.

**Found by** the search for bugs at 665e1bf.

**Cause.** The slow hand stayed ahead for an hour, since by the clocks alone this looks just like a short step back.

**Fix.** The rows decide, since their producers have clocks of their own. If the wall clock is over an hour behind the slow hand, and the
table gets rows from the wall clock's time, both hands go back at once. Turning back at every step would let any short step delay deletion
for 100 times its size. What remains: clocks that are never right, rows that expire by the wrong clock before it has been contradicted, and a leader
that dies within the half second after the only such rows.

**Test.** `testing/bugs/repro/known_clock_wrong_at_creation.py`, and `rows_of_its_own_time_show_that_a_wall_clock_which_went_back_is_right`.

**Cost.** If the clocks step back by over an hour, and rows of that time arrive meanwhile, deletion is late until `set-clock`.
