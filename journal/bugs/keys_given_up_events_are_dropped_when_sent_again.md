# Events that were given up were dropped when they were sent again

**How it showed.** Of 100 lost events that were sent again as the runbook advises, none counted.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A give-up left the ids of its rows in the window.

**Fix.** A tail entry knows how many ids it has, so a give-up notes their numbers, and leaders blank those when they read the files.
Dropping whole files would have forgotten the ids of other rows that were merged with them.

**Test.** The script of this name, and the test in `ingest/src/dedupe/list.rs`.

**Cost.** The leader fetches its ids again. If only some files of a seal are lost, the ids of all its offsets are forgotten. It needs format
10.
