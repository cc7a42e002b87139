# Objects that were compacted under new names load again

**How it showed.** Their rows counted twice.

**Found by** an independent test of the loads.

**Cause.** A plain folder has no log that says which objects replace which.

**Fix.** None is possible. A refusal once loaded objects have vanished was considered, but a bucket's lifecycle rule and an inbox that is
emptied look just the same, and are far more common. The guide says to use `--replace`.

**Test.** The script of this name.

**Cost.** None.
