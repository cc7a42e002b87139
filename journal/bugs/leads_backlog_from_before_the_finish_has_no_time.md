# Events that 0.3.1 had logged were all taken to be of one moment

**How it showed.** With `dedupe` added over such a backlog, 10 of 20 events counted.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Their missing time was read as 0.

**Fix.** A record's time is now an `Option`. These events were appended before `dedupe` existed, and were not routed by ids, so they are all
stored, as they would have been without the backlog.

**Test.** The script of this name.

**Cost.** Repeats of such events count, like those of any event from before `dedupe` was added.
