# A give-up forgot the ids of rows that stayed

**How it showed.** One of a seal's two files was given up. After its offsets were sent again, 1,000 events counted 1,995 times. This came with the fix
of `keys_given_up_events_are_dropped_when_sent_again`.

**Found by** an independent test of keys and `dedupe`.

**Cause.** Nothing tells which of a seal's ids belong to which file.

**Fix.** A seal of a table with `dedupe` is one file. Giving up the other file too would lose rows that can be read.

**Test.** The script of this name.

**Cost.** Such a seal's stray times stay with its other rows until compaction; not measured. Seals from before format 10 may still have two files.
