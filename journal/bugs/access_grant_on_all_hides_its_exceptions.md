# A grant on `*` did not say where it does not hold

**How it showed.** A user whose granted table had been dropped became no admin by `admin` on `*`, and the command said "done".

**Found by** a review of the fixes for rights.

**Cause.** A drop leaves an empty entry, so that a later table of that name is not opened by accident.

**Fix.** The command names such entries and the step that removes one. Removing them itself would widen rights, which SECURITY.md rules out.

**Test.** The script of this name.

**Cost.** One more request for such a grant.
