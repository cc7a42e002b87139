# A quiet partition that had stopped for an older disk took appends

**How it showed.** Appends were acknowledged while the log ran on an older disk. When the right one was back they were gone, and the status said that a skip loses nothing.

**Found by** a test of the core. It is a gap in the fix for [durable_log_disk_comes_back](durable_log_disk_comes_back.md).

**Cause.** The log checks an append against the run of the partition's last checkpoint, which a quiet partition's older disk has. The reader had seen a later run, and so stopped.

**Fix.** A broker refuses appends to a partition that has stopped for another history of its log (`Tail::has_stopped_for_divergence`).

**Test.** `testing/bugs/repro/durable_stopped_quiet_partition_takes_appends.py`.

**Cost.** After the right disk is back, appends get a 503 until the skip. They used to be taken at once.
