# A restore could not undo a mistaken drop

**How it showed.** 15 s into a `--release-after` of 24 hours, the events since the backup were gone.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A drop released the table's log at once.

**Fix.** It now waits for `--release-after`. The log keeps that time itself for tables that the catalog lacks, so elections do not put it off. An
operator who needs the disk restarts the coordinators with `--release-after 0s`.

**Test.** The script of this name. `durable_log_lost_snapshot_rereads_moved_events` used a drop to release a file quickly, and now takes that step
too.

**Cost.** A drop frees the log's disk two minutes later by default.
