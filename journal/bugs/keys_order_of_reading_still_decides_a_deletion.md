# Order of reading still decides a deletion

**How it showed.** A row, its deletion and a later row give another result if the second partition is read first.

**Found by** an independent check of the fixes.

**Cause.** By reading: `Winner::after` in crates/scan/src/winners/mod.rs keeps one rank. An equal version replaces a row that was logged later, and the deletion
then takes both. A row that follows a deletion erases the memory of it.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
