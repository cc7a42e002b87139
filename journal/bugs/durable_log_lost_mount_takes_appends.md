# The built-in log took appends without its mount

**How it showed.** With an empty folder or an old copy in place of the log's folder `data`, three appends were acknowledged. When
the mount was back they were gone, and the status said nothing.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only deep storage was [anchored](durable_lost_mount_takes_commits.md).

**Fix.** The log anchors its store when it has recovered.

**Test.** `testing/bugs/repro/durable_log_lost_mount_takes_appends.py`.

**Cost.** Three `stat`s for each group, not measured. A log whose folder is replaced by a copy must be restarted.
