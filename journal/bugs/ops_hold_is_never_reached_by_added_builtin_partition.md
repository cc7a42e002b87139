# A hold was never reached by an added built-in partition

**How it showed.** With `dedupe`, the partition waited for its parent's ids, and the parent was held.

**Found by** an independent test of the restore.

**Cause.** A parent hands its ids on at the log's present end, which after a restore lies beyond the hold.

**Fix.** If a hold has an heir read events, the heir had its ids by then the first time. So the hold marks its parent, which hands them on at the hold.
Handing them on at every hold was rejected, since the ids that the parent stores after an early hold would be missed.

**Test.** The script of this name.

**Cost.** One more field for each window in format 10.
