# One deletion kept a replay from storing any event

**How it showed.** After `user = 7` had been deleted and `user` widened to a string, a replay held back every event until it expired. So it
did after 1,000 deletions.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A deletion that could not be applied exactly held back all rows of its interval.

**Fix.** It holds back only the rows that may match. A list or a range of a widened number is tested on the new column, read as a number,
and any other test of a changed column is taken to hold. Old deletions are merged into one condition, and not forgotten. Beyond 4 MiB of
conditions, or once a replacement is among the merged ones, all rows of the interval are still held back.

**Test.** `testing/bugs/repro/life_replay_held_back_for_good.py`, and
`rejected_events_are_held_back_once_their_deletion_has_been_forgotten_among_too_many`.

**Cost.** Merged conditions stay in the catalog, within the same 4 MiB. Not measured.
