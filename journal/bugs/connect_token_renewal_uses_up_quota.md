# A renewed login used up the quota

**How it showed.** Events were unseen for minutes after each renewal.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It counted as a new connection, after which every partition verifies its log.

**Fix.** A connection that goes from `REAUTH` through the states of the login to `UP` is the same one.

**Test.** The script of this name.

**Cost.** None.
