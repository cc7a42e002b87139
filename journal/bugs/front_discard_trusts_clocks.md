# A discard took events that it had not shown, if clocks differed

**How it showed.** A dry run counted one event, which was rejected while the clock was a minute ahead. Five more were rejected
by the right clock, and the confirmation discarded all six.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The bound was a time, and each commit has the time of the node that made it.

**Fix.** The command and the console also send the count. The bound is lowered to the earliest time of any file beyond that count.
An event with an earlier time that is committed during the request itself can still be taken.

**Test.** `a_discard_spares_the_events_that_were_rejected_after_its_dry_run`.

**Cost.** One new parameter. Where clocks differ, a discard may keep some events that it has counted.
