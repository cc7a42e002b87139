# The late copy of a drop took the next table

**How it showed.** A `DROP TABLE IF EXISTS` that had been answered dropped the table that its client made next.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A statement with nothing to do committed nothing, and so no receipt.

**Fix.** A statement with a key that finds nothing to do commits its receipt all the same, with an operation that has no effect.

**Test.** The script of this name.

**Cost.** Such a statement takes a commit, and needs a coordinator.
