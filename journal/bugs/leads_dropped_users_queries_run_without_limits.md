# Dropping a user set its paused queries going

**How it showed.** Sixteen asynchronous queries that were paused for their user's CPU limit took the whole server once that user was dropped.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the start of an asynchronous query looked at its user, and limits go with their user.

**Fix.** `Service::run` ends every query with a lease once its user is gone from the broker's newest version.

**Test.** The script of this name.

**Cost.** Not measured.
