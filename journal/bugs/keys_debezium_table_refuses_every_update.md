# A table whose key reads an unstored column refused every update

**How it showed.** Once the guide's Debezium table had a row, adding a column was refused as a change of its key. No release had this.

**Found by** an independent test of the fixes for tables with a key.

**Cause.** [The comparison of the key's formulas](keys_update_changes_how_key_is_computed.md) looked for their operands among the stored columns only.

**Fix.** It looks among all declared columns.

**Test.** The script of this name.

**Cost.** None.
