# A long query in a broker's worker ignored its user's CPU limit

**How it showed.** With `"partitioned": false`, a user with 0.02 cores took a whole one.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The worker's time was charged, but nothing paused it for that.

**Fix.** `Pool::watch_memory` stops the process while its user is overdrawn. It still lends its slot meanwhile. A job in a borrowed slot leaves
instead, so that the lender does not wait for its debt.

**Test.** The script of this name.

**Cost.** Not measured.
