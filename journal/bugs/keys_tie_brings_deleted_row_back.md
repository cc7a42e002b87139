# A tie brought a deleted row back

**How it showed.** After a change that met `deleted`, or an erasure, an earlier change of that version from another partition showed.

**Found by** an independent test of the fixes to keys.

**Cause.** `Winner::after` compared timestamps only while the winner had a row.

**Fix.** It compares them in every tie.

**Test.** The script of this name.

**Cost.** See [the same after a fold](keys_fold_forgets_time_of_deleting_change.md).
