# A renamed column went null without its `was`

**How it showed.** New rows had null there.

**Found by** an independent test of the operator's tools.

**Cause.** That of [connect_update_without_was_empties_renamed_column](connect_update_without_was_empties_renamed_column.md).

**Fix.** The same.

**Test.** The script of this name.

**Cost.** None of its own.
