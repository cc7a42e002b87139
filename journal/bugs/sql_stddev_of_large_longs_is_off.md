# The spread of large longs was far off

**How it showed.** `STDDEV` of 100 consecutive times in nanoseconds was far from 29.

**Found by** an independent test of queries.

**Cause.** Each long became a double before the origin was subtracted.

**Fix.** `Moments::split` gives a long's nearest double and its rest, which is added after the subtraction. Scans, the aggregates above them
and windows all do so. The stored state is as it was, so summaries that exist keep their error until they are built again.

**Test.** The script of this name, and `cases/written.txt`.

**Cost.** One more pass over each batch of longs, and a slower loop for a batch that has one beyond 2^53. Not measured.
