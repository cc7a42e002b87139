# Many deletions at a topic's start stalled it

**How it showed.** Behind 600,000 deletions, the first value was never read.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The search for a first value ended with one checkpoint's fetches.

**Fix.** A second cursor searches on to the log's end, holding one fetch at a time.

**Test.** The script of this name.

**Cost.** Those deletions are fetched twice. Not measured.
