# A restore left a table of a statement empty

**How it showed.** A table of `CREATE TABLE AS` came back without its rows, since it had no line of a load.

**Found by** an independent test of the fixes for the restore.

**Cause.** The line had the name by which the table goes while the statement runs.

**Fix.** A line has the name that the table has after the commit. The guide says what to do about renamed tables, which have no line; no test follows that step.

**Test.** The script of this name.

**Cost.** None.
