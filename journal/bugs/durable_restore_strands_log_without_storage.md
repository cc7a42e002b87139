# After a restore, a log that had lost its `--deep-storage` refused its own cluster

**How it showed.** A log node that once had `--deep-storage` ran without it. After a takeover it stayed up, but nothing was read or appended.

**Found by** a tester of the operator's tools.

**Cause.** It kept the token that its folder recorded, and had no storage from which to learn the new one. Only a log whose folder had
no identity asked its coordinators.

**Fix.** Every log without `--deep-storage` follows its coordinators. It starts with the token that its folder records, and stops if
they are of another cluster.

**Test.** The script.

**Cost.** None.
