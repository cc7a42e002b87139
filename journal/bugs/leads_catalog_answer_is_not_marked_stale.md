# An answer from PostgreSQL's catalog was not marked stale

**How it showed.** With `allow_stale`, a broker that was cut off listed tables without a notice.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `Runner::run` dropped the marks of such an answer.

**Fix.** It passes them on.

**Test.** The script of this name.

**Cost.** Not measured.
