# A corrected day got its old rows back

**How it showed.** The hourly load of a folder added a replaced day's objects again.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Objects were forgotten once all their load's time was replaced.

**Fix.** `Table::frees_objects` is the one rule: only a replacement or deletion of all time, or a deletion in a table without a key, lets
objects load again. Tidying follows it from format 10 on. A refusal was turned down, since the hourly load would then fail for good.

**Test.** The script of this name.

**Cost.** A table remembers more objects, at 64 bytes each.
