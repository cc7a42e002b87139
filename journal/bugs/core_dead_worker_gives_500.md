# A dead worker process gave a 500

**How it showed.** A query whose worker was killed was reported as a bug.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Every end of the pipe was an internal error.

**Fix.** It is `unavailable`. The query is not run again, since it may be what used up the memory.

**Test.** The script of this name.

**Cost.** Not measured.
