# A compaction counted twice after a change of columns

**How it showed.** Adding, dropping, widening or reordering a column was enough.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** A row's hash covers the table's present columns.

**Fix.** A mark says which columns it covers. Under others, a row at exactly its millisecond is enough for the refusal. A digest for each column was turned
down, since its few bits would match by chance. Times alone [refused new rows](connect_new_rows_are_refused_after_added_column.md), so records are compared now.

**Test.** The script of this name.

**Cost.** See [the later fix](connect_compaction_after_changed_expression_counts_twice.md).
