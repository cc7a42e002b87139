# A replay built a file that was too large to stage

**How it showed.** Every replay of a backlog with `json` columns failed at its first batch.

**Found by** the search for bugs at 665e1bf.

**Cause.** Files were ended by the memory of their rows, while the limit is on decoded bytes.

**Fix.** A file that comes out too large is cut in halves until they fit.

**Test.** `testing/bugs/repro/input_replay_too_large_for_ever.py`.

**Cost.** None.
