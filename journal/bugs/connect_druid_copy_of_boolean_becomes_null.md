# A converted copy of a boolean became null

**How it showed.** A sum of clicks was null. It came with the fix of `leads_druid_transform_rounds_long_ids`.

**Found by** an independent test of the fixes to the loads.

**Cause.** The field is read as text, and `true` casts to no number.

**Fix.** `true` and `false` give 1 and 0, as in Druid.

**Test.** The script of this name.

**Cost.** Not measured.
