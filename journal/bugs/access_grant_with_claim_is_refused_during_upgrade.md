# Grants with claims were refused during an upgrade

**How it showed.** Until the finish, a new broker refused each grant with `CLAIM()` as new in this release.

**Found by** an independent test of the fixes for claims.

**Cause.** A claim is stored as a call, and the check of what the old release can read knew only the names of SQL's functions.

**Fix.** The list of format 9 has the two names that claims are stored under.

**Test.** The script of this name.

**Cost.** None.
