# SUBSTRING's pattern was refused as a parameter

**How it showed.** `SUBSTRING(s FROM $1)` demanded a number, since functions give their parameters types.

**Found by** an independent test of the fixes for clients.

**Cause.** Only the form with a position was thought of.

**Fix.** That parameter is text, as in PostgreSQL.

**Test.** The script of this name.

**Cost.** Not measured.
