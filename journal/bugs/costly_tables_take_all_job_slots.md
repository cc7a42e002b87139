# Seven tables with costly roll-ups stopped the jobs of all others

**How it showed.** With twelve such tables on one small server, a deletion of one row from another table was not purged in two minutes.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A job may start beside long ones only up to four times a server's slots, and a job that waited for the slow lane kept its slot
for an hour. The lane also ran one step at a time, so one endless purge held up every other table's slow steps.

**Fix.** The slow lane has places for half of those jobs. A further one fails, and is tried again after two minutes: with the usual back-off, the tries
still delayed that deletion by 90 s. The lane's steps share a budget of memory, so small ones run side by side.

**Test.** `server/tests/disk/slow_lane.rs`.

**Cost.** A job that finds the lane full loses its work so far. A step that needs all of the lane's memory, as a roll-up does on a server of
less than 4 GiB, still holds up other slow steps for up to an hour. Not measured.
