# A dashboard's query waits for a long job that fills the workers' memory

**How it showed.** On a broker of 1 GiB, a window function of 0.2 s and an asynchronous query each need most of the heavy slot. The former gets `deadline`.

**Found by** a check of the fix for [broker_dashboard_waits_for_long_job](broker_dashboard_waits_for_long_job.md).

**Cause.** The two do not fit in the workers' budget together, so one has to give way. The long job is killed only once it has run twice as long as before.

**What was tried.** Lending the other slots' unused memory helps only while the sum fits. With a maximum on the long job's run, it never ended
([broker_long_query_is_preempted_for_ever](broker_long_query_is_preempted_for_ever.md)). No order of the jobs serves both. A fix needs a paused job's memory to go to disk.

Two ways to do that were worked out, and not built. A worker could write its heap to a file in a signal handler, give the pages back, and read them
again; any slip there would be a silently wrong answer, where today there is an error. Or a long job's heap could be a mapped file from the start; then a full
disk would kill the worker, and the kernel would write it back all the time. Both would put rows on the broker's disk, where no erasure looks.

**Fix.** A long query's heavy jobs have left the broker ([large-joins](../large-joins.md)). Between stages their rows wait on the servers, which spill them, and
giving way costs a long query one task and not its whole job.

**What remains.** The lane is unchanged. So the wait can still happen before an upgrade is finished, with `"partitioned": false`, for a query that reads
`INFORMATION_SCHEMA` or is estimated, and for one that the servers have refused.

**Test.** The script. Its control now also accepts a job that runs on the server. So it no longer reaches the lane's rule, which the scripts of the two earlier bugs still do.
