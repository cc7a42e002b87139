# Records with many unknown schema ids held up a partition without a word

**How it showed.** 20,000 of them delayed the next event by a minute, in the state `reading`.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each id is asked for twice, before any record is read.

**Fix.** After 3 s of waiting for schemas the partition is `slowed`, and says why. The wait itself stays: only the registry can
tell a junk id from a new one, and rejecting without its word would reject sound records.

**A later fault.** That state also made the coordinator move the partition after 4 s, and the next leader began again. Only a leader that got through within the 60 s between moves ever ended,
and the script's requests take about 50 s. That is the likely reason why it once took 260 s. A partition now stays where it is for as long as the registry answers.

**Test.** The script of this name.

**Cost.** None.
