# The demo streamed invented events into a user's table

**How it showed.** A table `events` of 5 rows grew while `baton demo` ran in its folder.

**Found by** the search for bugs at 665e1bf.

**Cause.** Any table of that name was taken for the demo's.

**Fix.** The demo notes its table's revision in the folder, and refuses a table `events` with any other.

**Test.** The script of this name.

**Cost.** It also refuses the folder of an earlier release's demo, and one whose table has been updated.
