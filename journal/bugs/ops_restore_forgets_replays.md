# A restore forgot replays

**How it showed.** The events that `baton table replay` had stored since the backup were rejected again, and nothing said to replay them.

**Found by** an independent test of the restore.

**Cause.** The log of changes had no line for a replay.

**Fix.** It has one, with its offsets, and the guide repeats it.

**Test.** The script of this name.

**Cost.** One line for each batch.
