# A replay was refused again and again under ten deletions a second

**How it showed.** Each batch got a 409, since some deletion came between its start and its commit.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The catalog cannot tell whether a deletion touches the staged rows, and the only way on was to stage them anew.

**Fix.** The broker keeps the staged files, holds them against the deletions that have overtaken it, and proposes the same batch again if
none touches a row. Only the time of one commit is then open to the next deletion. A batch of which a row is deleted meanwhile still gets a
409.

**Test.** `a_run_of_deletions_does_not_keep_a_replay_from_its_end`.

**Cost.** A field of format 8. A batch's files stay in the broker's memory for uploads until its commit.
