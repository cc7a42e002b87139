# One table's costly roll-up held up another table's costly erasure

**How it showed.** On a server of 1 GiB, an erasure with a costly condition waited for as long as another table's costly roll-up ran.

**Found by** a review of the fix that made the slow lane.

**Cause.** The roll-up had all of the slow lane's memory, for up to an hour. On a larger server, four roll-ups had all of its places.

**Fix.** Jobs that purge deleted rows have half of the lane's memory to themselves, and one of its places. Taking turns was turned down: a step
cannot be put aside, so it would start again after each turn, and a long one would never end. Costly purges can still wait for each other, and
so can costly roll-ups.

**Test.** `testing/bugs/repro/secure_costly_roll_up_holds_slow_lane.py`.

**Cost.** Fewer costly steps of one kind run side by side. Two steps that each need more than their half can now run at once, where one did.
