# One table's costly `as` stopped the ingestion of all others

**How it showed.** Another table's event was not visible after 20 s, nor after the costly table was dropped.

**Found by** the search for bugs at 665e1bf.

**Cause.** A checkpoint was one task that nothing could cancel, and it held a parser thread and its share of the memory for
checkpoints until it ended.

**Fix.** A table with SQL is parsed in turns of about 250 ms. Between turns its checkpoint queues again for the thread and the
memory, its rows count as held memory, and it ends if its partition is no longer led. No record's fate depends on the turns, so
rebuilt checkpoints keep their digests. For how a turn ends, see `secure_costly_records_overrun_turn`.
A rebuild from the log is still one task.

**Test.** The script of this name.

**Cost.** The first steps of each fetch are small, for tables with SQL. Not measured.
