# A deleted correction revived an object's old version

**How it showed.** An empty table refused the object as changed. It came with the fix of `leads_corrected_day_gets_its_old_rows_back`.

**Found by** an independent test of the fixes to the loads.

**Cause.** Without the freed load, the one that it had replaced decided.

**Fix.** Letting a deleted correction free its object was built and [undone](connect_deleted_correction_lets_other_days_load_twice.md). Now a load remembers the
interval that it replaced, and an object is free once none of its versions has any time left.

**Test.** The script of this name, and that of the first attempt.

**Cost.** An interval for each replacement in the catalog, from format 10 on.
