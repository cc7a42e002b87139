# An upgrade took away subjects' kept results

**How it showed.** After an upgrade from 0.4.0, a subject got "your rights have changed" for its result. No release has this bug.

**Found by** an independent test of the fixes for access and sharing.

**Cause.** [An earlier fix](access_new_token_voids_subjects_results.md) changed a subject's tag, also for the records that were stored.

**Fix.** Only a record that names its user, as those of format 10 do, has the new tag (`Caller::has_rights_of`).

**Test.** The script of this name.

**Cost.** None.
