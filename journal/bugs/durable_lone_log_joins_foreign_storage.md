# A log that had run alone joined another cluster's deep storage

**How it showed.** A log that had only run without `--deep-storage` was started once with another cluster's. It joined that, and then refused its own
cluster, with the advice to empty its folder.

**Found by** a review of how a log starts after it has run alone.

**Cause.** A join compares deep storage with the folder's identity. Such a log has only the note `served-cluster`.

**Fix.** It compares the note's cluster with deep storage's before it joins, and stops with nothing changed if they differ.

**Test.** The script.

**Cost.** One more listing and read of deep storage at such a start.
