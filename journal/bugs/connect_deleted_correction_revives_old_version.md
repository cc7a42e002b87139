# A deleted correction revived an object's old version

**How it showed.** An empty table refused the object as changed. It came with the fix of `leads_corrected_day_gets_its_old_rows_back`.

**Found by** an independent test of the fixes to the loads.

**Cause.** Without the freed load, the one that it had replaced decided.

**Fix.** Open. Letting a deleted correction free its object was built and [undone](connect_deleted_correction_lets_other_days_load_twice.md). A sound fix must
remember which of a load's time has been replaced.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
