# A held table with appends was renamed

**How it showed.** A table that had taken five appends during a hold was renamed, which a table with appends must not be.

**Found by** an independent test of the restore.

**Cause.** A hold ended the wait for unsaved appends, for every caller.

**Fix.** The plain wait ignores holds. Only the updates that the held events are meant for ask for the other.

**Test.** The script of this name.

**Cost.** The refusal comes after 15 s.
