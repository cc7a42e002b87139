# Idle cursors held the broker's memory for merging

**How it showed.** Beside a tenant's few idle cursors, another user's larger query got 429s for minutes.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A stream of rows kept all that a round had reserved until its client took the rows.

**Fix.** `Rounds::stream` waits for room in its channel before it reads a round, so it holds none of that memory while it waits. Rounds are also sized
by the broker's memory.

**Test.** The script of this name.

**Cost.** An export reads one round ahead instead of two. Not measured.
