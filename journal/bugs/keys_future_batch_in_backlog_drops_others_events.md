# A batch from the future had others' events dropped

**How it showed.** In a backlog, 16 true events were dropped, half an hour after their ids had last been seen.

**Found by** an independent test of keys and `dedupe`.

**Cause.** While right stamps voted the batch's candidate down, their ids were kept with its time, as those of late records after a pause must be.

**Fix.** Only later stamps tell the two apart, so `LogClock::keeps_from` looks at up to 256 that have been fetched. If those end the candidate, the
record keeps its own time.

**Test.** The script of this name.

**Cost.** If the fetched records end within the 17 stamps that decide it, the ids are kept for too long, as before.
