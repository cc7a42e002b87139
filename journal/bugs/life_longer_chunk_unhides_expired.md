# A longer chunk showed expired rows again

**How it showed.** Rows came back when only the chunk was changed from a minute to a day.

**Found by** the search for bugs at 665e1bf.

**Cause.** The borders are rounded down to the present chunk.

**Fix.** A change of the chunk records the borders, and none is rounded down past them. A first `keep.raw` had the same fault, and gets the
same fix. A leaf cannot lose a part of a day, so the border does go back to midnight if its day becomes due for a roll-up first. That takes
an undo period of less than a day.

**Test.** `testing/bugs/repro/life_longer_chunk_unhides_expired.py`, and
`a_longer_chunk_leaves_the_border_of_expiry_where_it_is_until_it_has_caught_up`.

**Cost.** Format 8.
