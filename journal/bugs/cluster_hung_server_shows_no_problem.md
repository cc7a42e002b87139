# A server whose scans or reads hung looked healthy in the status

**How it showed.** With its scan threads stopped, or with every call on its files held up, a server stayed `up` without a problem. Queries avoided it, and nobody was told.

**Found by** the work on [cluster_hung_server_times_queries_out](cluster_hung_server_times_queries_out.md).

**Cause.** Heartbeats come from other threads, and only [writes that hang](cluster_hung_disk_stalls_handoff.md) were reported.

**Fix.** Every node asks the kernel about all its threads every 2 s (`cli/src/node/hangs.rs`). One that has been stopped, or in one uninterruptible wait, for 10 s is
the node's `problem`. Its state stays `up`, since it still sends heartbeats and may serve its other files. It is for the operator to restart or drain it.

**Test.** The script, and `a_thread_hangs_only_if_it_stays_in_one_wait`. No real disk was made to hang.

**Cost.** One more thread, which reads a small file for each thread every 2 s. Only Linux has these files. A thread that waits for a lock is not noticed.
