# An outage of deep storage used up the takeovers

**How it showed.** A query whose broker had died failed for good after 40 s without deep storage.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each failed read of the saved query cost one of three takeovers.

**Fix.** The broker that takes over renews the lease, and tries to read for two minutes.

**Test.** The script of this name.

**Cost.** Not measured.
