# A revocation was forgotten if the grant on `*` came later

**How it showed.** After `baton user revoke bob salaries` and then a grant on `*`, bob read the table.

**Found by** an independent test of the operator's tools.

**Cause.** `User::revoke` left an entry without rights only if the user had a grant on `*` at that moment.

**Fix.** From format 10 on, a revocation or a drop always leaves that entry, until `baton user revoke --inherit`.

**Test.** The script of this name.

**Cost.** A user with such an entry becomes an admin of the cluster only once it is removed. Revocations that 0.4.0 forgot must be made again.
