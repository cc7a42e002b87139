# An exported date was read by the column's pattern

**How it showed.** Day and month swapped.

**Found by** an independent test of the loads.

**Cause.** Every pattern counted as harmless.

**Fix.** A pattern that reads an exported date as another one makes the load ask for `--holds`.

**Test.** The script of this name.

**Cost.** Not measured.
