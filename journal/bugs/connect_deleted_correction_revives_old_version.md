# A deleted correction revived an object's old version

**How it showed.** An empty table refused the object as changed. It came with the fix of `leads_corrected_day_gets_its_old_rows_back`.

**Found by** an independent test of the fixes to the loads.

**Cause.** Without the freed load, the one that it had replaced decided.

**Fix.** A freed load also frees the other versions of its objects in earlier loads, and is kept for as long as those are.

**Test.** The script of this name.

**Cost.** Not measured.
