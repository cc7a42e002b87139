# A change with a late body outlived a revocation

**How it showed.** A user sent the headers of a deletion, lost the right to delete, and then sent the body. The deletion was committed. So were an
append, the start of a load, and the creation of a user by an admin who had been dropped.

**Found by** a review of the routes' guards.

**Cause.** Rights were checked when the headers came, and the client decides when the body comes.

**Fix.** `Known::confirm_rights` reads the catalog's head again before each commit, after the body of an append or an upload, and before a topic is
sampled. It refuses a caller who has lost its token, a right to change the table, or the administration of the cluster. Queries already authenticated again.

**Test.** `testing/bugs/repro/secure_late_body_outlives_revocation.py`.

**Cost.** In a cluster with users, each change and each append reads the catalog's head twice. A change that has passed this check can still be
committed just after a revocation, but its client can no longer put that off.
