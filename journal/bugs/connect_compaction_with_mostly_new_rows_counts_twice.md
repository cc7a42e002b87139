# A compaction with mostly new rows counted twice

**How it showed.** One loaded hour among 23 new ones did so on 3 days of 12.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** The first fix compared only the 32 least hashes of a new object.

**Fix.** The marks go to the readers, which compare every row.

**Test.** The script of this name.

**Cost.** See [the first bug](connect_compacted_objects_are_loaded_again.md).
