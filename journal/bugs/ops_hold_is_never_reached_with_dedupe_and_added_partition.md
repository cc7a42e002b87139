# A hold was never reached after a topic had grown

**How it showed.** With `dedupe`, a restored table waited for ever to compare its ids with those of a partition that was at its hold.

**Found by** an independent test of the restore.

**Cause.** A partition fetched its ids in order to read, or while it was stopped. One at its hold did neither, so it gave no answer.

**Fix.** It fetches them at a hold too.

**Test.** The script of this name.

**Cost.** None.
