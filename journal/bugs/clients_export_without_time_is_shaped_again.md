# An export without a time was shaped again

**How it showed.** Computed columns were computed twice.

**Found by** an independent test of the loads.

**Cause.** An export was known only by its `__time`.

**Fix.** In a table without one, a file that has all the table's columns may be an export.

**Test.** The script of this name.

**Cost.** Not measured.
