# Records with many unknown schema ids held up a partition without a word

**How it showed.** 20,000 of them delayed the next event by a minute, in the state `reading`.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each id is asked for twice, before any record is read.

**Fix.** After 3 s of waiting for schemas the partition is `slowed`, and says why. The wait itself stays: only the registry can
tell a junk id from a new one, and rejecting without its word would reject sound records.

**Test.** The script of this name.

**Cost.** None.
