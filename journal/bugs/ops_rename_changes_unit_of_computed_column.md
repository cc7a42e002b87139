# Renaming a computed column compiled its text anew

**How it showed.** After an upgrade from 0.3.1, the renamed column stored days where it had stored milliseconds.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The stored formula was looked for under the column's new name.

**Fix.** It is found through `TableSpec::predecessor`, the same rule that hands a column's stored values on.

**Test.** The script of this name.

**Cost.** None.
