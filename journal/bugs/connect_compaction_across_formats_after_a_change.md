# A compaction into another format counted twice after a change

**How it showed.** JSON was loaded, an `as` or the `where` was changed, and the objects were rewritten as Parquet.

**Found by** the fixing of `connect_compaction_after_changed_expression_counts_twice`.

**Cause.** The same as [there](connect_compaction_after_changed_expression_counts_twice.md).

**Fix.** See there. The marked record is the first that gave a row, since one that the `where` drops may head every object.

**Test.** The script of this name.

**Cost.** See there.
